# 32-bit Arm

We take GF(256) and the constraint matrix from `raptorq`'s `benchmarking` feature. That brings `std`, whose vector code in 2.0.1 does not compile for 32-bit Arm.

| Option | Result |
|---|---|
| Set `benchmarking` without `std`, by a compiler flag | Tried. One import of `std` fails. |
| Use an older version everywhere | Not tried. It may number symbols differently, and every figure was measured with 2.0.1. |
| On 32-bit Arm only, 2.0.1 without `std` mints and solves, and 1.8.1 lends the algebra (chosen) | The main job works under emulation in every role, against an x86 build. It needs no flag, so `cargo install` gets it too. |

The golden vectors and the tests of coding, capsules, fountains and floods passed there once, 58 in all. CI runs only the main job.

Such a device uses no vector instructions for symbols. Its speed has not been measured on hardware. The package took 18 minutes of processor time to build,
with the standard library and without link-time optimisation.
