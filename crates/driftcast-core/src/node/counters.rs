//! What a node has done and refused. Refusals are counted, as logging them would let a flood fill the disk.

use serde::{Deserialize, Serialize};

macro_rules! counters {
    ($(#[$doc:meta])* $name:ident { $($field:ident: $help:literal,)* } $($(#[$help_of:meta])* $nested:ident: $kind:ty,)*) => {
        $(#[$doc])*
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default)]
        pub struct $name {
            $(#[doc = $help] pub $field: u64,)*
            $($(#[$help_of])* pub $nested: $kind,)*
        }

        impl $name {
            /// The name, meaning and value of each plain counter.
            pub fn iter(&self) -> impl Iterator<Item = (&'static str, &'static str, u64)> {
                [$((stringify!($field), $help, self.$field),)*].into_iter()
            }
        }
    };
}

counters! {
    /// Totals since the node started.
    Counters {
        signature_checks: "Signatures checked on statements from links and parcels",
        statements_accepted: "Roots, releases and heartbeats accepted",
        symbols_accepted: "Symbols verified and kept",
        solves: "Attempts to solve a block",
        failed_solves: "Solves that needed more symbols",
        unmade_checkpoints: "Checkpoints that could not be made from their bundle, and had to be fetched",
        activations: "Bundles activated",
        evictions: "Payloads removed because they were superseded or did not fit",
        damaged_files: "Stored bundles, payloads and journals found damaged",
        storage_errors: "Changes to storage that failed",
        neighbours_met: "Neighbours that came within range on shared links",
        sent_control_bytes: "Bytes of adverts and requests sent",
        sent_statement_bytes: "Bytes of signed statements sent",
        sent_proof_bytes: "Bytes of proofs and symbol headers sent",
        sent_symbol_bytes: "Bytes of symbols sent",
    }
    /// What was dropped, by reason.
    refused: Refusals,
}

counters! {
    /// Frames and parts that were dropped, and entries that full tables gave up, by reason.
    Refusals {
        malformed: "Frames that could not be parsed",
        not_newer: "Statements that were known, replayed or superseded",
        unknown_epoch: "Statements under a root that has not arrived",
        bad_stamp: "Statements with a wrong proof of work",
        known_bad: "Statements that had already failed a check",
        bad_signature: "Statements with a wrong signature",
        bad_statement: "Signed statements that broke a rule",
        over_check_budget: "Stamped statements that lost the draw for a signature check",
        unanchored_piece: "Pieces of statements whose head is unknown",
        unwanted_symbols: "Symbols of payloads or blocks that are unknown or already whole",
        duplicate_symbols: "Symbols that had been received before",
        dependent_symbols: "Genuine or claimed symbols that would add nothing",
        unanchored_symbols: "Symbols whose proof ended at a node that is not yet trusted",
        forged_symbols: "Symbols whose proof was wrong",
        bad_capsules: "Sets of shards that gave no stamped statement, or bytes that it does not name",
        too_many_classes: "Releases of a class beyond the limit of 64",
        assembly_evicted: "Long statements given up to make room for others",
        answer_evicted: "Statements owed to neighbours that were given up to make room for others",
        fallback_evicted: "In-between releases given up for others after making no progress",
        nodes_evicted: "Verified tree nodes that no symbol followed",
        unjournaled_symbols: "Symbols kept in memory only, because their proofs were gone",
        known_bad_evicted: "Failed statements forgotten to make room for others",
        stream_evicted: "Answered requests forgotten to make room for others",
        too_large_for_link: "Symbols or statements that did not fit a link's frames",
    }
}
