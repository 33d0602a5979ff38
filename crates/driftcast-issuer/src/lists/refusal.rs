//! Why something cannot be done to a list, in words for its operator.

use driftcast_format::ClassName;
use serde::Serialize;

use crate::IssuerError;

/// Why a list cannot be made or changed, or why its class cannot be used as a file's.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum ListRefusal {
    #[error("there is no such list; `driftcast list init` makes one")]
    Missing,
    #[error("it is a list already; `driftcast list add` adds ids to it")]
    Exists,
    #[error("it holds a file, and not a list. Give the list another name, or first run `driftcast issuer retire`")]
    IsFile,
    #[error("a list's name has at most 25 letters, digits, dots, dashes or underscores")]
    LongName,
    #[error("its ids are too many for small devices, which have room for about 3,000 UUIDs or 8,000 card numbers")]
    TooLongForSmall,
    #[error("it is a list, which {0}. Use `driftcast list add`, `remove` and `export`")]
    Unsupported(&'static str),
    #[error("this is the urgent part of the list {0}, which only `driftcast list` changes")]
    UrgentPart(ClassName),
    #[error("a list is signed without anyone watching, by the issuer's own key, so it cannot have {0}")]
    OtherSigner(&'static str),
    #[error("a list cannot be made or resumed without the bucket")]
    CutOff,
    #[error("this machine lacks some of what was signed, and cannot make that again from its log, since {0}")]
    Unmendable(Doubt),
    #[error("another release of it came first")]
    Overtaken,
}

impl ListRefusal {
    /// For a command that would publish a file as the list, or read it as one.
    pub const NO_FILE: Self = Self::Unsupported("is not published or read as a file");

    /// As an error that names the list.
    pub fn of(self, list: &ClassName) -> IssuerError {
        IssuerError::List(list.clone(), self)
    }
}

/// Why the fleet may have an addition that this machine's log lacks. Removals then wait, and urgent additions do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Doubt {
    #[error(
        "this issuer was rebuilt, restored or copied, so devices may have ids that it has forgotten. Save the output of \
         `driftcast list export` on a gateway, and pass that file to `driftcast list resume`"
    )]
    Restored,
    #[error("this machine is without the bucket")]
    CutOff,
    #[error(
        "some changes that were signed are not in its log. Run `driftcast issuer status` on the machine that has them. If \
         they are lost for good, run `driftcast list resume`"
    )]
    Lost,
    #[error(
        "the fleet has a release of it that is not in the log, from a machine without the bucket or from a thief. If that \
         machine is lost for good, pass a gateway's `driftcast list export` to `driftcast list resume`"
    )]
    Overheard,
}
