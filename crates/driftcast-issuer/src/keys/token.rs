//! Keys in a hardware module, reached through PKCS#11.
//!
//! Each use loads the module, logs in and lets go again. Signatures are rare, and so a daemon needs no code to
//! recover from a token that was unplugged or restarted.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Function, Pkcs11};
use cryptoki::error::{Error, Rv, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::{Slot, TokenInfo};
use cryptoki::types::AuthPin;
use ed25519_dalek::{SIGNATURE_LENGTH, Signature, VerifyingKey};

use super::KeyError;
use super::prompt::{self, Phrase};
use super::uri::{OF_KEY, Uri};
use crate::error::TokenError;

const VARIABLE: &str = "DRIFTCAST_PIN";
/// The DER of Ed25519's object identifier, 1.3.101.112.
const ED25519: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// The last PIN that each token was given, by its serial number and label, and whether it took it.
type Pins = BTreeMap<[String; 2], (Phrase, bool)>;
/// The lock also keeps two threads from loading and unloading a module at once.
static PINS: Mutex<Pins> = Mutex::new(BTreeMap::new());

/// Has the token make a key that cannot be read out, and returns the URI of that key.
pub(super) fn generate(uri: &Uri, role: &str, id: &[u8]) -> Result<(VerifyingKey, Uri), KeyError> {
    let label = format!("driftcast-{role}-{}", hex::encode(id));
    let both = [Attribute::Token(true), Attribute::Id(id.into()), Attribute::Label(label.clone().into())];
    let public = [Attribute::Private(false), Attribute::Verify(true), Attribute::EcParams(ED25519.into())];
    let private =
        [Attribute::Private(true), Attribute::Sign(true), Attribute::Sensitive(true), Attribute::Extractable(false)];
    let (public, private) = ([&both[..], &public].concat(), [&both[..], &private].concat());
    visit(uri, None, Pkcs11::open_rw_session, |visit| {
        let made = visit.session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)?.0;
        Ok((point(&visit.session, made)?, visit.pinned().edited(&OF_KEY, &[("id", id), ("object", label.as_bytes())])))
    })
}

/// Removes both halves of a key from its token.
pub(super) fn destroy(uri: &Uri, public: &VerifyingKey) -> Result<(), KeyError> {
    visit(uri, Some(public), Pkcs11::open_rw_session, |Visit { session, .. }| {
        let halves = [ObjectClass::PRIVATE_KEY, ObjectClass::PUBLIC_KEY];
        halves.into_iter().try_for_each(|half| Ok(session.destroy_object(find(session, uri, half)?)?))
    })
}

/// The public key that `uri` names, and the URI to keep for it.
pub(super) fn look_up(uri: &Uri) -> Result<(VerifyingKey, Uri), KeyError> {
    visit(uri, None, Pkcs11::open_ro_session, |visit| Ok((public_key(&visit.session, uri)?, visit.pinned())))
}

pub(super) fn sign(uri: &Uri, public: &VerifyingKey, message: &[u8]) -> Result<Signature, KeyError> {
    visit(uri, Some(public), Pkcs11::open_ro_session, |visit| {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let key = find(&visit.session, uri, ObjectClass::PRIVATE_KEY)?;
        let attributes = visit.session.get_attributes(key, &[AttributeType::AlwaysAuthenticate]).unwrap_or_default();
        let bytes = if attributes.contains(&Attribute::AlwaysAuthenticate(true)) {
            visit.session.sign_init(&mechanism, key)?;
            visit.log_in(UserType::ContextSpecific)?;
            finish_signature(&uri.module(), &visit.session, message)?
        } else {
            visit.session.sign(&mechanism, key, message)?
        };
        let is_valid = |signature: &Signature| public.verify_strict(message, signature).is_ok();
        Signature::from_slice(&bytes).ok().filter(is_valid).ok_or(TokenError::OtherKey)
    })
}

/// Calls `C_Sign` alone. `cryptoki` joins it to `C_SignInit`, which leaves no place for the login between them, and
/// tokens need not support EdDSA in several parts.
#[allow(unsafe_code)]
fn finish_signature(module: &Path, session: &Session, message: &[u8]) -> Result<Vec<u8>, Error> {
    let (mut functions, mut signature) = (std::ptr::null_mut(), vec![0; SIGNATURE_LENGTH]);
    let (message_len, mut len) = (message.len().try_into()?, SIGNATURE_LENGTH.try_into()?);
    // SAFETY: the session keeps this module loaded, so opening it again runs none of its code. The list of functions
    // lives as long as the module. `C_Sign` only reads the message, and writes at most `len` bytes of signature.
    unsafe {
        let library = cryptoki_sys::Pkcs11::new(module).map_err(Error::LibraryLoading)?;
        let list = library.C_GetFunctionList.as_ref().map_err(|_| Error::MissingSymbol("C_GetFunctionList"))?;
        Rv::from(list(&mut functions)).into_result(Function::GetFunctionList)?;
        let sign = functions.as_ref().and_then(|functions| functions.C_Sign).ok_or(Error::NullFunctionPointer)?;
        let outcome =
            sign(session.handle(), message.as_ptr().cast_mut(), message_len, signature.as_mut_ptr(), &mut len);
        Rv::from(outcome).into_result(Function::Sign)?;
    }
    Ok(signature)
}

/// One session with the token that a URI names.
struct Visit<'a> {
    uri: &'a Uri,
    session: Session,
    token: TokenInfo,
    pins: &'a mut Pins,
}

/// Loads the module and logs in, for the time that `work` takes. `key` tells the token apart if several match.
fn visit<T>(
    uri: &Uri,
    key: Option<&VerifyingKey>,
    open: fn(&Pkcs11, Slot) -> Result<Session, Error>,
    work: impl FnOnce(&mut Visit<'_>) -> Result<T, TokenError>,
) -> Result<T, KeyError> {
    let mut pins = PINS.lock().unwrap_or_else(PoisonError::into_inner);
    let in_module = |module: &Pkcs11| {
        let (slot, token) = choose_token(module, uri, key)?;
        let mut visit = Visit { uri, session: open(module, slot)?, token, pins: &mut pins };
        if visit.token.login_required() {
            visit.log_in(UserType::User)?;
        }
        work(&mut visit)
    };
    let outcome = Pkcs11::new(uri.module()).and_then(|module| {
        module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))?;
        let outcome = { in_module }(&module);
        // The work is done or has failed already, and unloading can change neither.
        let _ = module.finalize();
        Ok(outcome)
    });
    outcome.map_err(TokenError::from).flatten().map_err(|cause| KeyError::Token { uri: uri.to_string(), cause })
}

fn choose_token(module: &Pkcs11, uri: &Uri, key: Option<&VerifyingKey>) -> Result<(Slot, TokenInfo), TokenError> {
    let (library, mut found) = (module.get_library_info()?, Vec::new());
    for slot in module.get_slots_with_token()? {
        // A card that the module does not know, or that was just pulled out, is not the one that is sought.
        let (Ok(token), Ok(reader)) = (module.get_token_info(slot), module.get_slot_info(slot)) else { continue };
        let version = library.library_version();
        let actual = |name: &str| {
            Some(match name {
                "token" => token.label().into(),
                "manufacturer" => token.manufacturer_id().into(),
                "model" => token.model().into(),
                "serial" => token.serial_number().into(),
                "slot-id" => slot.id().to_string(),
                "slot-description" => reader.slot_description().into(),
                "slot-manufacturer" => reader.manufacturer_id().into(),
                "library-manufacturer" => library.manufacturer_id().into(),
                "library-description" => library.library_description().into(),
                "library-version" => format!("{}.{}", version.major(), version.minor()),
                _ => return None,
            })
        };
        if token.token_initialized() && uri.matches_token(actual) {
            found.push((slot, token));
        }
    }
    // Public keys can be read without a login, so no other card is given the PIN and counts it as a wrong one.
    let shows_key = |(slot, _): &&(Slot, TokenInfo)| {
        let shown = module.open_ro_session(*slot).ok().and_then(|session| public_key(&session, uri).ok());
        shown.is_some_and(|shown| key.is_none_or(|key| *key == shown))
    };
    let is_for_key = uri.bytes("id").or(uri.bytes("object")).is_some();
    let holder = (found.len() > 1 && is_for_key).then(|| found.iter().find(shows_key).cloned()).flatten();
    holder.map_or_else(|| only(found).map_err(TokenError::Tokens), Ok)
}

impl Visit<'_> {
    /// The URI with this token's label, so that it matches no other card that is later put in its place.
    fn pinned(&self) -> Uri {
        self.uri.edited(&[], &[("token", self.token.label().as_bytes())])
    }

    fn log_in(&mut self, user: UserType) -> Result<(), TokenError> {
        let no_pin = |error| TokenError::Pin(Box::new(error));
        let (token, session) = (&self.token, &self.session);
        let name = [token.serial_number(), token.label()].map(String::from);
        let given = self.uri.pin().transpose().or_else(|| prompt::from_environment(VARIABLE).transpose());
        let pin = match (given.transpose().map_err(no_pin)?, self.pins.get(&name)) {
            // A token locks after a few wrong PINs, so a daemon must not try the same one again.
            (Some(given), Some((refused, false))) if given == *refused => return Err(TokenError::WrongPin),
            (Some(given), _) => given,
            (None, Some((accepted, true))) => accepted.clone(),
            (None, _) if token.protected_authentication_path() => return Ok(session.login(user, None)?),
            (None, _) => {
                prompt::from_terminal(&format!("PIN for token {}", token.label()), VARIABLE).map_err(no_pin)?
            }
        };
        let is_right = match session.login(user, Some(&AuthPin::from(pin.as_str()))) {
            Err(Error::Pkcs11(RvError::PinIncorrect, _)) => false,
            outcome => outcome.map(|()| true)?,
        };
        self.pins.insert(name, (pin, is_right));
        if is_right { Ok(()) } else { Err(TokenError::WrongPin) }
    }
}

fn find(session: &Session, uri: &Uri, class: ObjectClass) -> Result<ObjectHandle, TokenError> {
    let mut template = vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
    template.extend(uri.bytes("object").map(Attribute::Label));
    template.extend(uri.bytes("id").map(Attribute::Id));
    only(session.find_objects(&template)?).map_err(TokenError::Keys)
}

fn public_key(session: &Session, uri: &Uri) -> Result<VerifyingKey, TokenError> {
    point(session, find(session, uri, ObjectClass::PUBLIC_KEY)?)
}

/// The public key of an object. Some tokens give its bytes bare, and some in a DER octet string.
fn point(session: &Session, key: ObjectHandle) -> Result<VerifyingKey, TokenError> {
    let attributes = session.get_attributes(key, &[AttributeType::EcPoint])?;
    let [Attribute::EcPoint(point)] = &attributes[..] else { return Err(TokenError::OtherKey) };
    let bare = if point.len() == 34 { &point[2..] } else { point };
    VerifyingKey::try_from(bare).map_err(|_| TokenError::OtherKey)
}

/// The one item of `found`, or else how many there are.
fn only<T>(found: Vec<T>) -> Result<T, usize> {
    <[T; 1]>::try_from(found).map(|[item]| item).map_err(|found| found.len())
}
