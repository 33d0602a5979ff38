//! Keys with a passphrase, and keys in a real PKCS#11 module, through the commands that an operator runs.

use std::process::Command;

use crate::support::{driftcast, succeeds};

/// Runs `script` in an empty directory. `refused CAUSE COMMAND...` expects a failure that names its cause, and
/// `delivers TEXT` publishes that and expects a device to activate it.
fn holds(script: &str) {
    let prelude = r#"
        exec 9>&2; BASH_XTRACEFD=9
        dc() { "$0" "$@"; }
        refused() { cause=$1; shift; if "$@" 2>said; then exit 1; fi; grep -F "$cause" said || { cat said >&2; exit 1; }; }
        lacks() { if grep -r "$@"; then exit 1; fi; }
        delivers() {
            echo "$1" >list; dc issuer publish issuer list list; dc issuer export issuer parcel
            [ -d truck ] || dc device init truck --trust issuer/trust.json
            dc device import truck parcel; cmp list truck/active/list
        }
    "#;
    let dir = tempfile::tempdir().unwrap();
    let mut bash = Command::new("bash");
    succeeds(bash.args(["-exc", &[prelude, script].concat()]).arg(driftcast().get_program()).current_dir(&dir));
}

#[test]
#[ignore = "needs openssl"]
fn keys_with_a_passphrase_sign_only_with_it_and_stay_encrypted_through_a_rotation() {
    holds(
        r#"refused DRIFTCAST_PASSPHRASE_FILE dc issuer init issuer --stamp-bits 8 --passphrase
        DRIFTCAST_PASSPHRASE= refused "is empty" dc issuer init issuer --stamp-bits 8 --passphrase
        printf '\xef\xbb\xbfcorrect horse\r\n' >phrase
        DRIFTCAST_PASSPHRASE_FILE=phrase dc issuer init issuer --stamp-bits 8 --passphrase
        mv issuer/keys/root-*.key root.key; echo 'deny 1' >list
        dc issuer status issuer
        refused DRIFTCAST_PASSPHRASE_FILE dc issuer publish issuer list list
        DRIFTCAST_PASSPHRASE=wrong refused "passphrase is wrong" dc issuer publish issuer list list

        export DRIFTCAST_PASSPHRASE='correct horse'
        delivers 'deny 17'
        dc issuer rotate issuer --key root.key; delivers 'deny 18'
        for key in root.key issuer/keys/*; do
            diff <(openssl pkey -in $key -passin env:DRIFTCAST_PASSPHRASE -pubout) <(tail -n 3 $key)
        done

        openssl genpkey -algorithm ed25519 -aes256 -pass env:DRIFTCAST_PASSPHRASE -out theirs.pem
        public=$(openssl pkey -in theirs.pem -passin env:DRIFTCAST_PASSPHRASE -pubout -outform der | tail -c 32 | od -An -tx1 -v)
        dc issuer init other --stamp-bits 8 --root-key "$(tr -d ' \n' <<<"$public")" || true
        dc issuer sign other/next-root --key theirs.pem; dc issuer accept other other/next-root"#,
    );
}

#[test]
fn a_rotation_keeps_the_passphrase_of_any_earlier_online_key_or_says_that_there_is_none() {
    holds(
        r#"export DRIFTCAST_PASSPHRASE=safe; root=$(dc issuer keygen root.key --passphrase)
        DRIFTCAST_PASSPHRASE=online dc issuer init issuer --stamp-bits 8 --passphrase --root-key "$root"
        dc issuer sign issuer/next-root --key root.key; dc issuer accept issuer issuer/next-root; cp -a issuer backup
        refused "wrong for the online keys" dc issuer rotate issuer --key root.key; diff -r issuer/keys backup/keys

        export DRIFTCAST_PASSPHRASE=online
        for restores in true false; do
            refused "signatures are missing" dc issuer rotate issuer
            DRIFTCAST_PASSPHRASE=safe dc issuer sign issuer/next-root --key root.key; dc issuer accept issuer issuer/next-root
            if $restores; then rm -r issuer; mv backup issuer; fi
        done
        lacks '"secret"' issuer/keys; delivers 'deny 17'

        rm issuer/keys/*; DRIFTCAST_PASSPHRASE=safe dc issuer rotate issuer --key root.key 2>said; grep "plain files" said
        refused "No such file" dc issuer rotate issuer --key 'etc/pkcs11:object=a?pin-value=246810'; lacks 246810 said
        refused pin-value dc issuer rotate issuer --remove 'pkcs11:object=a?pin-value=246810'; lacks 246810 said
        refused "No such file" dc issuer sign 'pkcs11:object=a?pin-value=246810'; lacks 246810 said"#,
    );
}

const TOKEN: &str = r#"
    export SOFTHSM2_CONF=$PWD/softhsm.conf; mkdir tokens; echo "directories.tokendir = $PWD/tokens" >softhsm.conf
    softhsm2-util --init-token --free --label 'our fleet' --pin 246810 --so-pin 135791
    module=module-path=/usr/lib/softhsm/libsofthsm2.so; token="pkcs11:token=our%20fleet?$module"
    p11() { pkcs11-tool --module /usr/lib/softhsm/libsofthsm2.so --token-label 'our fleet' --login --pin 246810 "$@"; }
"#;

#[test]
#[ignore = "needs softhsm2"]
fn every_role_signs_in_a_token_and_no_secret_reaches_a_file() {
    let script = r#"
        refused "0 tokens match" dc issuer init issuer --token "pkcs11:token=other?$module"
        refused /none.so dc issuer init issuer --token 'pkcs11:?module-path=/none.so'
        refused "URI is malformed" dc issuer init issuer --token 'pkcs11:token=a b?pin-value=246810'; lacks 246810 said
        public=$(dc issuer keygen root.key --token "$token&pin-value=246810"); root=$(jq -r .uri root.key)
        dc issuer init issuer --stamp-bits 8 --token "$token&pin-value=246810" --root-key "$public"
        DRIFTCAST_PIN=246810 dc issuer sign issuer/next-root --key root.key; dc issuer accept issuer issuer/next-root
        echo 'deny 1' >list
        dc issuer status issuer
        refused DRIFTCAST_PIN_FILE dc issuer publish issuer list list
        DRIFTCAST_PIN=000000 refused "PIN is wrong" dc issuer publish issuer list list

        export DRIFTCAST_PIN=246810
        delivers 'deny 17'
        refused "3 Ed25519 keys match" dc issuer rotate issuer --key "$token"
        maps=$(dc issuer keygen maps.key --token "$token")
        refused "not one of" dc issuer rotate issuer --key "$(jq -r .uri maps.key)&pin-value=246810"; lacks 246810 said
        dc issuer rotate issuer --key "$root" --delegate "$maps=maps"; delivers 'deny 18'
        dc issuer join office --trust issuer/trust.json --key "$(jq -r .uri maps.key)"
        dc issuer publish office maps list --urgent; dc issuer export office parcel
        dc device import truck parcel; cmp list truck/active/maps
        lacks -e secret -e 246810 maps.key issuer/keys office/keys

        mv tokens gone; mkdir tokens
        refused "0 tokens match" dc issuer publish issuer list maps.key
        rmdir tokens; mv gone tokens; delivers 'deny 19'"#;
    holds(&[TOKEN, script].concat());
}

#[test]
#[ignore = "needs softhsm2"]
fn a_rotation_moves_plain_keys_into_a_token() {
    let script = r#"
        dc issuer init issuer --stamp-bits 8; mv issuer/keys/root-*.key root.key; delivers 'deny 17'
        echo 246810 >pin; sed -i -e '1s/^/\xef\xbb\xbf/' -e 's/$/\r/' root.key
        dc issuer rotate issuer --key root.key --token "$token&pin-source=file:$PWD/pin"
        lacks secret issuer/keys; delivers 'deny 18'"#;
    holds(&[TOKEN, script].concat());
}

#[test]
#[ignore = "needs softhsm2 and opensc"]
fn a_token_gets_no_root_key_and_keeps_no_key_of_a_command_that_failed() {
    let script = r#"
        export DRIFTCAST_PIN=246810; touch file
        refused threshold dc issuer init issuer --token "$token" --threshold 3
        refused file/floor dc issuer init issuer --token "$token" --floor file/floor
        mkdir -p issuer/next-root/blocked
        refused next-root dc issuer init issuer --token "$token"; rm -r issuer/next-root
        refused file/a.key dc issuer keygen file/a.key --token "$token"
        p11 --list-objects >left; ls issuer/keys >>left; lacks . left

        dc issuer init issuer --stamp-bits 8 --token "$token"; mv issuer/keys/root-*.key root.key
        p11 --list-objects >before; lacks driftcast-root before; lacks secret issuer/keys
        refused "root" dc issuer rotate issuer --key issuer/keys/release-*.key
        diff <(sort before) <(p11 --list-objects | sort)
        dc issuer rotate issuer --key root.key; delivers 'deny 17'"#;
    holds(&[TOKEN, script].concat());
}

#[test]
#[ignore = "needs softhsm2 and opensc"]
fn a_key_that_wants_its_pin_for_each_signature_signs() {
    let script = r#"
        p11 --keypairgen --key-type EC:edwards25519 --label root --id 02 --usage-sign --always-auth >made
        dc issuer init issuer --stamp-bits 8 --root-key "$(awk '/EC_POINT:/ { print substr($2, length($2) - 63); exit }' made)"
        printf '#!/bin/sh\necho 246810\n' >pin; chmod +x pin
        dc issuer sign issuer/next-root --key "pkcs11:object=root?module-name=SoftHSM2&pin-source=|$PWD/pin"
        dc issuer accept issuer issuer/next-root; delivers 'deny 17'"#;
    holds(&[TOKEN, script].concat());
}

#[test]
#[ignore = "needs softhsm2"]
fn another_card_neither_stops_signing_nor_is_given_the_pin() {
    let script = r#"
        export DRIFTCAST_PIN=246810
        refused "0 tokens match" dc issuer keygen a.key --token "pkcs11:slot-description=Another?$module"
        dc issuer init issuer --stamp-bits 8 --token "pkcs11:library-manufacturer=SoftHSM?$module"; ours=$(echo tokens/*)
        softhsm2-util --init-token --free --label visitor --pin 111111 --so-pin 135791; delivers 'deny 17'
        mv "$ours" unplugged; refused "0 tokens match" dc issuer publish issuer list issuer/trust.json; mv unplugged "$ours"
        softhsm2-util --init-token --free --label 'our fleet' --pin 111111 --so-pin 135791; delivers 'deny 18'"#;
    holds(&[TOKEN, script].concat());
}

#[test]
fn a_passphrase_on_the_command_line_wins_over_a_config_files_token() {
    holds(
        r#"echo 'token = "pkcs11:token=fleet?module-path=/no/such/module.so"' >issuer.toml
        refused /no/such/module.so dc issuer keygen first.key --config issuer.toml
        DRIFTCAST_PASSPHRASE=safe dc issuer keygen second.key --config issuer.toml --passphrase
        grep ENCRYPTED second.key"#,
    );
}
