//! Keys in a hardware module, reached through PKCS#11 and named by a URI (RFC 7512).
//!
//! Each use loads the module, logs in and lets go again. Signatures are rare, and so a daemon needs no code to
//! recover from a token that was unplugged or restarted.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Mutex, PoisonError};

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::{Slot, TokenInfo};
use cryptoki::types::AuthPin;
use ed25519_dalek::{Signature, VerifyingKey};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};

use super::KeyError;
use super::prompt::{self, Phrase};

pub(super) const SCHEME: &str = "pkcs11:";
const VARIABLE: &str = "DRIFTCAST_PIN";
/// The module that stands for all those that are registered with p11-kit.
const DEFAULT_MODULE: &str = "p11-kit-proxy.so";
/// The DER of Ed25519's object identifier, 1.3.101.112.
const ED25519: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// The last PIN that each token was given, by its serial number, and whether it took it.
/// The lock also keeps two threads from loading and unloading a module at once.
static PINS: Mutex<BTreeMap<String, (Phrase, bool)>> = Mutex::new(BTreeMap::new());

/// What went wrong between this program and a token.
#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    #[error("{0} tokens match, and exactly one must")]
    Tokens(usize),
    #[error("{0} Ed25519 keys match, and exactly one must")]
    Keys(usize),
    #[error("the PIN is wrong")]
    WrongPin,
    #[error("the key in the token is not the Ed25519 key that was expected")]
    OtherKey,
    #[error(transparent)]
    Pin(Box<KeyError>),
    #[error(transparent)]
    Module(#[from] Error),
}

/// A well-formed PKCS#11 URI. It is shown and stored without its `pin-value`.
#[derive(Clone)]
pub(super) struct Uri(Phrase);

impl fmt::Display for Uri {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.without(&["pin-value"], None))
    }
}

impl Uri {
    pub fn parse(text: &str) -> Result<Self, KeyError> {
        // The parser's own message quotes the URI, which may hold a PIN, above its last line.
        let cause = |error: pk11_uri_parser::PK11URIError| error.to_string().lines().last().unwrap_or_default().into();
        pk11_uri_parser::parse(text).map_err(|error| KeyError::BadUri(cause(error)))?;
        Ok(Self(Phrase::new(text.into())))
    }

    /// The URI of the token that holds this key.
    pub fn of_token(&self) -> String {
        self.without(&["id", "object", "type", "pin-value"], None)
    }

    /// Has the token make a key that cannot be read out, and returns the URI of that key.
    pub fn generate(&self, role: &str, id: &[u8]) -> Result<(VerifyingKey, Self), KeyError> {
        let label = format!("driftcast-{role}-{}", hex::encode(id));
        let both = [Attribute::Token(true), Attribute::Id(id.into()), Attribute::Label(label.clone().into())];
        let public = [Attribute::Private(false), Attribute::Verify(true), Attribute::EcParams(ED25519.into())];
        let private = [
            Attribute::Private(true),
            Attribute::Sign(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
        ];
        let key = self.in_session(Pkcs11::open_rw_session, |session| {
            let (public, private) = ([&both[..], &public].concat(), [&both[..], &private].concat());
            point(session, session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)?.0)
        })?;
        let names = format!("id={};object={label}", percent_encode(id, NON_ALPHANUMERIC));
        Ok((key, Self::parse(&self.without(&["id", "object", "type"], Some(&names)))?))
    }

    pub fn public_key(&self) -> Result<VerifyingKey, KeyError> {
        self.in_session(Pkcs11::open_ro_session, |session| point(session, self.find(session, ObjectClass::PUBLIC_KEY)?))
    }

    pub fn sign(&self, public: &VerifyingKey, message: &[u8]) -> Result<Signature, KeyError> {
        self.in_session(Pkcs11::open_ro_session, |session| {
            let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
            let bytes = session.sign(&mechanism, self.find(session, ObjectClass::PRIVATE_KEY)?, message)?;
            let is_valid = |signature: &Signature| public.verify_strict(message, signature).is_ok();
            Signature::from_slice(&bytes).ok().filter(is_valid).ok_or(TokenError::OtherKey)
        })
    }

    fn in_session<T>(
        &self,
        open: fn(&Pkcs11, Slot) -> Result<Session, Error>,
        work: impl FnOnce(&Session) -> Result<T, TokenError>,
    ) -> Result<T, KeyError> {
        let mut pins = PINS.lock().unwrap_or_else(PoisonError::into_inner);
        let in_module = |module: &Pkcs11| {
            let (slot, token) = self.token(module)?;
            let session = open(module, slot)?;
            self.log_in(&session, &token, &mut pins)?;
            work(&session)
        };
        let attributes = self.attributes();
        let by_name = attributes.module_name().map(|name| format!("{}.so", decode(name)));
        let path = attributes.module_path().map(decode).or(by_name).unwrap_or(DEFAULT_MODULE.into());
        let outcome = Pkcs11::new(path).and_then(|module| {
            module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))?;
            let outcome = { in_module }(&module);
            // The work is done or has failed already, and unloading can change neither.
            let _ = module.finalize();
            Ok(outcome)
        });
        outcome.map_err(TokenError::from).flatten().map_err(|cause| KeyError::Token { uri: self.to_string(), cause })
    }

    fn token(&self, module: &Pkcs11) -> Result<(Slot, TokenInfo), TokenError> {
        let wanted = self.attributes();
        let mut found = Vec::new();
        for slot in module.get_slots_with_initialized_token()? {
            let token = module.get_token_info(slot)?;
            let fields = [
                (wanted.token(), token.label()),
                (wanted.manufacturer(), token.manufacturer_id()),
                (wanted.model(), token.model()),
                (wanted.serial(), token.serial_number()),
                (wanted.slot_id(), &slot.id().to_string()),
            ];
            if fields.iter().all(|(wanted, actual)| wanted.is_none_or(|wanted| decode(wanted) == *actual)) {
                found.push((slot, token));
            }
        }
        only(found).map_err(TokenError::Tokens)
    }

    fn log_in(
        &self,
        session: &Session,
        token: &TokenInfo,
        pins: &mut BTreeMap<String, (Phrase, bool)>,
    ) -> Result<(), TokenError> {
        if !token.login_required() {
            return Ok(());
        }
        let no_pin = |error| TokenError::Pin(Box::new(error));
        let last = pins.get(token.serial_number());
        let pin = match (self.given_pin().map_err(no_pin)?, last) {
            // A token locks after a few wrong PINs, so a daemon must not try the same one again.
            (Some(given), Some((refused, false))) if given == *refused => return Err(TokenError::WrongPin),
            (Some(given), _) => given,
            (None, Some((accepted, true))) => accepted.clone(),
            (None, _) if token.protected_authentication_path() => return Ok(session.login(UserType::User, None)?),
            (None, _) => {
                prompt::from_terminal(&format!("PIN for token {}", token.label()), VARIABLE).map_err(no_pin)?
            }
        };
        let is_right = match session.login(UserType::User, Some(&AuthPin::from(pin.as_str()))) {
            Err(Error::Pkcs11(RvError::PinIncorrect, _)) => false,
            outcome => outcome.map(|()| true)?,
        };
        pins.insert(token.serial_number().into(), (pin, is_right));
        if is_right { Ok(()) } else { Err(TokenError::WrongPin) }
    }

    fn given_pin(&self) -> Result<Option<Phrase>, KeyError> {
        let attributes = self.attributes();
        match (attributes.pin_value(), attributes.pin_source().map(decode)) {
            (Some(pin), _) => Ok(Some(decode(pin).into())),
            (None, Some(source)) => prompt::from_file(source.trim_start_matches("file:").as_ref()).map(Some),
            (None, None) => prompt::from_environment(VARIABLE),
        }
    }

    fn find(&self, session: &Session, class: ObjectClass) -> Result<ObjectHandle, TokenError> {
        let wanted = self.attributes();
        let mut template = vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
        template.extend(wanted.object().map(|label| Attribute::Label(percent_decode_str(label).collect())));
        template.extend(wanted.id().map(|id| Attribute::Id(percent_decode_str(id).collect())));
        only(session.find_objects(&template)?).map_err(TokenError::Keys)
    }

    fn attributes(&self) -> pk11_uri_parser::PK11URIMapping<'_> {
        pk11_uri_parser::parse(&self.0).expect("it was parsed when it was made")
    }

    /// The URI without the attributes that `names` lists, and with `added` at the end of its path.
    fn without(&self, names: &[&str], added: Option<&str>) -> String {
        let (path, query) = self.0[SCHEME.len()..].split_once('?').unwrap_or((&self.0[SCHEME.len()..], ""));
        let is_kept = |part: &&str| part.split_once('=').is_some_and(|(name, _)| !names.contains(&name.trim()));
        let path: Vec<_> = path.split(';').filter(is_kept).chain(added).collect();
        let query: Vec<_> = query.split('&').filter(is_kept).collect();
        format!("{SCHEME}{}{}{}", path.join(";"), if query.is_empty() { "" } else { "?" }, query.join("&"))
    }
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

fn decode(value: &str) -> String {
    percent_decode_str(value).decode_utf8_lossy().into()
}
