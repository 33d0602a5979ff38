//! Arithmetic in GF(256), and RaptorQ's constraint matrix. RFC 6330 fixes both, so every version of `raptorq` has the same.

#[cfg(not(target_arch = "arm"))]
pub use raptorq::{BinaryMatrix, DenseBinaryMatrix, Octet, Symbol, generate_constraint_matrix};
#[cfg(target_arch = "arm")]
pub use raptorq_algebra::{BinaryMatrix, DenseBinaryMatrix, Octet, Symbol, generate_constraint_matrix};
