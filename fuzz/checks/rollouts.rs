//! The field that holds a rollout, and the text of a stage.

use arbitrary::Arbitrary;
use driftcast_core::Timestamp;
use driftcast_core::statement::{Audience, Release, ReleaseBody, Rollout, RolloutTerms, Statement};

use super::formats::{sign_like, survives_a_thief};
use super::scene::SCENE;
use super::{Edit, edited, input, pick};

const STAGES: [&str; 4] = ["100%", "0.25%", "group:depot", "50%, group:a, group:b-2"];

/// A genuine release, signed with a stolen key so that it stages the bundle of another.
#[derive(Arbitrary, Debug)]
struct Forgery {
    general: u8,
    staged: u8,
    stage: u8,
    /// A time, and how many of its low bits are dropped.
    not_before: Option<(u64, u8)>,
    /// Of the rollout's field alone.
    edits: Option<Vec<Edit>>,
}

pub fn rollouts(data: &[u8]) {
    let (stage, edits, forgeries): (u8, Vec<Edit>, Vec<Forgery>) = input(data);
    match String::from_utf8_lossy(&edited(pick(&STAGES, stage).as_bytes(), &edits)).parse::<Audience>() {
        Ok(audience) => {
            assert!((0.0..=1.0).contains(&audience.share.fraction()));
            assert_eq!(audience.to_string().parse().ok(), Some(audience));
        }
        Err(_) => assert!(!edits.is_empty()),
    }
    let signed: Vec<_> = forgeries.iter().filter_map(Forgery::sign).collect();
    if !signed.is_empty() {
        survives_a_thief(signed);
    }
}

impl Forgery {
    fn sign(&self) -> Option<Statement> {
        let stolen: Vec<_> = SCENE.releases.iter().filter(|release| release.version.epoch() == 1).collect();
        let (general, staged) = (*pick(&stolen, self.general), pick(&SCENE.releases, self.staged));
        let not_before = self.not_before.map(|(time, shift)| Timestamp(time >> (shift % 64)));
        let terms = RolloutTerms { audience: pick(&STAGES, self.stage).parse().unwrap(), not_before };
        let rollout = Rollout { terms, len: staged.len, sha256: staged.sha256, delivery: staged.delivery.clone() };
        let body = ReleaseBody { rollout: Some(Box::new(rollout)), ..(**general).clone() };

        // The field is the body's last. Its length is written anew, so that the edits reach the field's own parser.
        let bytes = body.to_bytes();
        let (through_id, value) = bytes.split_at(general.to_bytes().len() + 1);
        let value = edited(postcard::from_bytes(value).unwrap(), self.edits.as_deref().unwrap_or_default());
        let statement = sign_like(general.statement(), &[through_id, &postcard::to_stdvec(&value).unwrap()].concat())?;
        let read = SCENE.trust.verify_release(&statement).ok();
        if self.edits.is_none() {
            assert_eq!(read.as_deref(), (general.urgent != general.version).then_some(&body));
        }
        read.iter().for_each(check_pair);
        Some(statement)
    }
}

/// Whatever the field holds, the staged release lies above the general one in its epoch, and each leads to the other.
fn check_pair(general: &Release) {
    let staged = general.staged().expect("a field that cannot be read refuses its statement");
    assert!(staged.may_follow(general) && !general.may_follow(staged));
    assert_eq!((staged.version.epoch(), staged.urgent), (general.version.epoch(), general.urgent));
    assert_eq!(general.at(general.top_version()).as_deref(), Some(&**staged));
    assert_eq!(*staged.general(), **general);
}
