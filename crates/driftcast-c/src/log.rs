//! Passes the daemon's log to the host's function.

use std::ffi::{c_int, c_void};
use std::fmt::{Debug, Write};
use std::sync::{PoisonError, RwLock};

use tracing::field::Field;
use tracing::span::{Attributes, Id, Record};
use tracing::subscriber::Interest;
use tracing::{Event, Metadata, Subscriber};

use crate::boundary::for_c;
use crate::{Level, Logger};

/// The logger runs under the lock, so that a host knows when it may free the context.
static SINK: RwLock<Sink> = RwLock::new(Sink { logger: None, context: std::ptr::null_mut(), max_level: 0 });

struct Sink {
    logger: Logger,
    context: *mut c_void,
    max_level: c_int,
}

// SAFETY: the context is only handed back to the logger, which the header says that any thread may call.
unsafe impl Send for Sink {}
// SAFETY: as above.
unsafe impl Sync for Sink {}

pub fn send_to(logger: Logger, context: *mut c_void, max_level: c_int) {
    *SINK.write().unwrap_or_else(PoisonError::into_inner) = Sink { logger, context, max_level };
    // It fails if an earlier call has done it.
    let _ = tracing::subscriber::set_global_default(Lines);
}

struct Lines;

fn level(of: &Metadata<'_>) -> Level {
    match *of.level() {
        tracing::Level::ERROR => Level::DriftcastLogError,
        tracing::Level::WARN => Level::DriftcastLogWarning,
        tracing::Level::INFO => Level::DriftcastLogInfo,
        _ => Level::DriftcastLogDebug,
    }
}

impl Subscriber for Lines {
    fn register_callsite(&self, site: &'static Metadata<'static>) -> Interest {
        // The host may change the level later.
        if site.is_event() && *site.level() <= tracing::Level::DEBUG {
            Interest::sometimes()
        } else {
            Interest::never()
        }
    }

    fn enabled(&self, site: &Metadata<'_>) -> bool {
        SINK.read().is_ok_and(|sink| sink.logger.is_some() && level(site) as c_int <= sink.max_level)
    }

    fn event(&self, event: &Event<'_>) {
        let mut line = String::new();
        event.record(&mut |field: &Field, value: &dyn Debug| {
            let _ =
                if field.name() == "message" { write!(line, "{value:?}") } else { write!(line, " {field}={value:?}") };
        });
        if let Ok(Sink { logger: Some(logger), context, .. }) = SINK.read().as_deref() {
            // SAFETY: the host gave these two together, and the line outlasts the call.
            unsafe { logger(*context, level(event.metadata()), for_c(&line).as_ptr()) };
        }
    }

    // The daemon has no spans.
    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }
    fn record(&self, _: &Id, _: &Record<'_>) {}
    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}
