//! Test vectors for `docs/secret-format.md`, and what the cipher promises. The vectors were made from that page alone, with
//! Python's `hmac` and OpenSSL.

use bytes::Bytes;
use driftcast_base::{Blob, encoding, sha256};
use driftcast_secret::{Cipher, Evictions, GenerationId, Lack, MasterKey, Secrets, Serial, UnwrapError};
use proptest::prelude::*;

/// The master key is the bytes 0 to 31. First nobody is evicted, and then serial 17. The class is `drivers`.
const GENERATIONS: [&str; 2] = ["8eeca7a3d14e", "57be4ba0af14"];
const KEYS: &str = "647269667463617374206b6579730a01011157be4ba0af141c01000011d3f1eda0c6a2a46178371c\
                    a293c6e5c8b69fda7dad811719018eeca7a3d14e2fb66b55fa4ac89470050f4d80fb757d";
const PLAIN: &[u8] = b"deny 17\n";
const HASH: &str = "d30380c3cf99c15eb768f654d0e8d56a60249111d4fb20c6b62eabad5d1722aa";
const AS_CHECKPOINT: &str = "57be4ba0af1450aa48fc8758ab4b0cba2505af635a434961fa97";
const AS_PATCH_AT_1000: &str = "57be4ba0af149e4d8c2333c01045a007399cc6bdc99b2e4071cd";

fn master() -> MasterKey {
    MasterKey::from_bytes(std::array::from_fn(|place| place as u8))
}

fn serial(number: u32) -> Serial {
    number.try_into().unwrap()
}

/// After one eviction for each of `numbers`.
fn evictions(numbers: &[u32]) -> Evictions {
    let mut evictions = Evictions::default();
    numbers.iter().for_each(|number| evictions.evict(&[serial(*number)].into(), &master()));
    evictions
}

fn learn(secrets: &Secrets, number: u32, evictions: &Evictions) -> Secrets {
    secrets.with_keys(&master().device_key(serial(number)), &evictions.to_bundle(&master()), &[])
}

fn cipher(secrets: &Secrets, generation: GenerationId) -> Cipher {
    secrets.cipher(&"drivers".parse().unwrap(), Some(generation)).unwrap()
}

#[test]
fn golden_keys_hash_and_ciphertexts() {
    let (before, after) = (evictions(&[]), evictions(&[17]));
    assert_eq!([&before, &after].map(|it| hex::encode(it.generation(&master()))), GENERATIONS);
    assert_eq!(hex::encode(after.to_bundle(&master())), KEYS);
    for secrets in [Secrets::of_master(master()), learn(&Secrets::default(), 16, &after)] {
        let cipher = cipher(&secrets, after.generation(&master()));
        assert_eq!(hex::encode(cipher.hash(sha256(PLAIN))), HASH);
        assert_eq!(hex::encode(cipher.encrypt_checkpoint(PLAIN.into())), AS_CHECKPOINT);
        assert_eq!(hex::encode(cipher.encrypt_patch(PLAIN.into(), 1000)), AS_PATCH_AT_1000);
    }
}

#[test]
fn joined_evictions_give_both_sides_secrets_to_the_rest_and_none_to_the_evicted() {
    let (ours, theirs) = (evictions(&[1, 2]), evictions(&[1, 3]));
    let mut joined = Evictions::read(&ours.to_bundle(&master()), &master()).unwrap();
    joined.join(&theirs, &master());
    let all = [evictions(&[]), evictions(&[1]), ours.clone(), theirs, joined.clone()];
    let readable = |secrets: &Secrets| all.each_ref().map(|it| secrets.can_read(Some(it.generation(&master()))));
    assert_eq!(readable(&learn(&Secrets::default(), 4, &joined)), [true; 5]);
    let evicted = learn(&learn(&Secrets::default(), 3, &ours), 3, &joined);
    let restarted = Secrets::of_device(true, &evicted.to_bytes());
    assert_eq!(readable(&restarted), [true, true, true, false, false]);
    assert_eq!(restarted.lack(), Some(Lack::Refused(UnwrapError::Evicted)));
}

#[test]
fn a_thief_without_the_master_key_can_change_neither_the_evictions_nor_a_secret_for_good() {
    let (genuine, first) = (evictions(&[17]).to_bundle(&master()), evictions(&[]).generation(&master()));
    // The evicted serial, the earlier generation's id, and its secret.
    let forgeries = [17, genuine.len() - 17, genuine.len() - 1].map(|place| {
        let mut forged = genuine.clone();
        forged[place] ^= 1;
        forged
    });
    assert!(forgeries.iter().all(|forged| Evictions::read(forged, &master()).is_none()));
    let hash = |secrets: &Secrets| cipher(secrets, first).hash([0; 32]);
    let poisoned = Secrets::default().with_keys(&master().device_key(serial(1)), &forgeries[2], &[]);
    assert_ne!(hash(&poisoned), hash(&Secrets::of_master(master())));
    assert_eq!(hash(&learn(&poisoned, 1, &evictions(&[17]))), hash(&Secrets::of_master(master())));
}

proptest! {
    #[test]
    fn a_later_generation_reads_any_part_of_what_an_earlier_one_encrypted(
        plain in prop::collection::vec(any::<u8>(), 0..400),
        start in 0..450_u64,
        len in 0..450_u64,
    ) {
        let secrets = learn(&Secrets::default(), 1, &evictions(&[17]));
        let [earlier, later] = [&[][..], &[17]].map(|it| cipher(&secrets, evictions(it).generation(&master())));
        let (plain, part) = (Bytes::from(plain), |blob: Blob| blob.slice(start..start + len).to_bytes().unwrap());
        let encrypted = earlier.encrypt_checkpoint(plain.clone());
        prop_assert_eq!(part(later.decrypt_lazily(encrypted.clone().into()).unwrap()), part(plain.clone().into()));
        let (made, _) = later.reproduce_checkpoint(plain.clone().into(), |it| *it == sha256(&encrypted)).unwrap();
        prop_assert_eq!(part(made), part(encrypted.into()));
        let steps = encoding::encode(&(earlier.encrypt_patch(plain.to_vec(), 0), later.encrypt_patch(vec![7], 9)));
        prop_assert_eq!(later.decrypt_steps(steps.into()), encoding::encode(&(plain.to_vec(), vec![7_u8])));
    }
}
