//! Lists, from the issuer's commands and its write API to a device's answers.

mod api;
mod commands;
pub mod office;
