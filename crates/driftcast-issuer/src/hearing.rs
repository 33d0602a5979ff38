//! How statements that were signed elsewhere join the state: from the fleet, or from a trust file.

use driftcast_core::statement::{Release, ReleaseKey, Trust, TrustFile};

use crate::history::{Mark, Source};
use crate::keys::Keyring;
use crate::state::{Entry, Files, State, signed_roots};
use crate::{IssuerError, Paths, Result};

/// Loads the machine's keys, which few reads of the state need.
type Keys<'a> = &'a dyn Fn() -> Result<Keyring>;

/// Takes in what a node of this fleet has verified.
pub(crate) fn learn_from_fleet(
    state: &mut State,
    (trust, releases): (&Trust, &[Release]),
    keys: Keys<'_>,
    paths: &Paths,
) -> Result<()> {
    state.extend_roots(&signed_roots(trust)).ok_or(IssuerError::OtherFleet(paths.relay().data))?;
    for release in releases.iter().filter(|release| release.version.epoch() <= trust.epoch()) {
        let (class, mark) = (&release.class, Mark::from(&**release));
        if !state.history(class).knows(&mark) {
            // What a restore made the issuer forget cannot know of anything that it has signed since.
            let may_be_forgotten = state.restores.may_lack_release(class)
                || (state.restores.may_lack_anything() && !state.history(class).is_replaced_by(&mark));
            add(state, trust, release, keys, if may_be_forgotten { Source::Forgotten } else { Source::Stranger })?;
        }
    }
    Ok(())
}

/// An issuer wrote the file, so no thief is suspected of what it lists.
pub(crate) fn learn_from_file(state: &mut State, file: &TrustFile, keys: Keys<'_>, paths: &Paths) -> Result<()> {
    state.extend_roots(&signed_roots(&file.trust)).ok_or(IssuerError::OtherFleet(paths.trust()))?;
    for release in &file.newest {
        if !state.history(&release.class).knows(&Mark::from(&**release)) {
            add(state, &file.trust, release, keys, Source::Forgotten)?;
        }
    }
    Ok(())
}

/// `source` applies if the key that signed the release is one that only this issuer should use.
fn add(state: &mut State, trust: &Trust, release: &Release, keys: Keys<'_>, source: Source) -> Result<()> {
    let keyring = keys()?;
    let is_held = |listed: &ReleaseKey| keyring.get(listed.key).is_some();
    let is_delegate = trust.root().release_keys.iter().any(|listed| !listed.classes.is_empty() && is_held(listed));
    let is_ours = trust.signer_of(release).is_some_and(|key| is_held(key) || (key.classes.is_empty() && !is_delegate));
    let class = state.classes.entry(release.class.clone()).or_default();
    class.add(Entry::new(release, Files::new()), if is_ours { source } else { Source::Colleague });
    Ok(())
}
