//! Classes that need several people.

mod proposals;
mod roots;
mod sealing;
mod signing;
