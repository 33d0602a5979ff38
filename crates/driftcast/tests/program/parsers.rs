//! The fuzz targets' checks on random input, and on every input that once made one of them fail.

use std::fs;
use std::path::Path;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed, TestRunner};

use crate::checks;

fn holds(target: &str, check: fn(&[u8])) {
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/regressions");
    for file in fs::read_dir(kept).into_iter().flatten().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with(target) {
            println!("replaying {}", file.path().display());
            check(&fs::read(file.path()).unwrap());
        }
    }
    // A list in the input goes on for as long as its bytes are odd.
    let bytes = vec(prop_oneof![any::<u8>(), any::<u8>().prop_map(|byte| byte | 1), Just(1)], 0..300);
    let config = Config { cases: 300, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() };
    let passes = |data: Vec<u8>| {
        check(&data);
        Ok(())
    };
    TestRunner::new(config).run(&bytes, passes).unwrap();
}

#[test]
fn no_frames_panic_a_node_or_activate_unsigned_bytes() {
    holds("frames", checks::frames);
}

#[test]
fn no_damage_to_a_lists_log_makes_up_an_id_or_outlasts_an_intact_copy() {
    holds("list_logs", checks::list_logs);
}

#[test]
fn no_edit_of_a_key_file_or_a_header_gives_another_key() {
    holds("device_keys", checks::device_keys);
}

#[test]
fn no_frame_thief_or_decay_panics_a_small_receiver_or_activates_unsigned_bytes() {
    holds("receiver", checks::receiver);
}

#[test]
fn no_capsule_activates_unsigned_bytes_or_keeps_a_genuine_one_out() {
    holds("capsules", checks::capsules);
}

#[test]
fn no_fountain_panics_a_node_or_activates_unsigned_bytes() {
    holds("fountains", checks::fountains);
}

#[test]
fn no_edited_statement_verifies_and_no_signed_one_blocks_the_next_root() {
    holds("statements", checks::statements);
}

#[test]
fn stages_read_back_and_no_signed_rollout_panics_a_node_or_blocks_the_next_root() {
    holds("rollouts", checks::rollouts);
}

#[test]
fn no_edit_changes_a_panels_key_or_what_its_approvers_have_signed() {
    holds("approvals", checks::approvals);
}

#[test]
fn no_parcel_activates_unsigned_bytes_or_an_older_version() {
    holds("parcels", checks::parcels);
}

#[test]
fn no_mirror_panics_a_node_or_activates_unsigned_bytes() {
    holds("mirrors", checks::mirrors);
}

#[test]
fn patches_round_trip_and_damaged_ones_stay_within_their_limit() {
    holds("patches", checks::patches);
}

#[test]
fn the_names_of_any_opa_bundles_data_are_few_and_fit_for_roots() {
    holds("opa_bundles", checks::opa_bundles);
}

#[test]
fn wrappers_round_trip_and_damaged_recipes_stay_within_their_limit() {
    holds("wrappers", checks::wrappers);
}

#[test]
fn no_file_or_step_of_a_list_panics_and_both_ways_of_applying_agree() {
    holds("lists", checks::lists);
}

#[test]
fn a_device_recovers_from_any_damage_to_its_files() {
    holds("device_files", checks::device_files);
}

#[test]
fn a_damaged_issuer_refuses_or_publishes_a_higher_version() {
    holds("issuer_files", checks::issuer_files);
}

#[test]
fn no_edit_of_an_exported_log_changes_a_line_and_passes_the_audit() {
    holds("trails", checks::trails);
}

#[test]
fn link_parsers_survive_any_bytes() {
    holds("links", checks::links);
}

#[test]
fn only_the_cookie_that_an_address_was_just_sent_admits_it() {
    holds("cookies", checks::cookies);
}

#[test]
fn a_gateway_keeps_and_serves_only_addresses_that_have_echoed_a_cookie() {
    holds("gateway", checks::gateway);
}

#[test]
fn no_source_panics_a_fleet_report_or_puts_markup_in_its_page() {
    holds("coverage", checks::coverage);
}

#[test]
fn a_request_to_the_write_api_names_the_id_that_was_meant_or_is_refused() {
    holds("write_api", checks::write_api);
}
