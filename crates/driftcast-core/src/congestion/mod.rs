//! Congestion control for a path that is shared with TCP. A sender uses it for its frames, and a
//! [drawer](crate::draw) for the symbols that it asks for.

mod delay;
mod window;

pub(crate) use self::delay::TIMER_NOISE_US;
pub use self::window::{Sample, Window};
