# A device inside a C program

A telematics box is programmed in C or C++, and often allows no extra daemon. The Rust crate could already be embedded, but its host had to assemble a `Setup` by hand, and the crate always brought the issuer.

## The interface

**The config is the program's own file.** A struct of options was the other choice. Each new flag would then change the binary interface, and a second parser would have to repeat every check. With the file,
`device status --config` and `device check --config` work on an embedded device too. It costs 137 kB for clap. The code that reads it names every field of `RunArgs`, so a new flag does not compile until someone decides what the library does with it.

**Hooks and checks are refused.** Each of their runs starts `/proc/self/exe` as a keeper, and in a host that is the host. Ignoring `check` would activate bundles that the operator meant to test. The API and mirrors are refused only to leave their code out.

**Changes are compared, not queued.** The daemon's events are an unbounded channel, and name the two classes of a list. A host that never read them would grow for ever, and one that read status first and events next would have a race.
So the library keeps what it last told, compares that with what hooks would see, and sets an `eventfd` under the same lock. A start then needs no special case: nothing has been told yet.

**Only "clear" is zero.** `if (driftcast_look_up(...))` therefore turns a card away on any doubt, a null pointer included.

## What the daemon did to its host

The crate's documentation said that it left the process alone. Reading it again for C found these:

| What | Remedy |
|---|---|
| A `unix://` link raised the limit on open files, which can break a host's `select` | [Only the program does that now](bugs/library-raised-the-hosts-file-limit.md) |
| The thread that follows active bundles feeds systemd's watchdog, which would hide a host's own hang | The library follows without that |
| `init` and `import` change the umask and become the directory's owner, and print to standard output | The library calls the parts below those, refuses another user's directory, and logs |
| A C host does not ignore SIGPIPE, and may wait for SIGTERM with `sigwait` | Every thread descends from one that blocks signals |
| The program exits when any thread panics, since it would otherwise look healthy | A panic hook fails every open device. `catch_unwind` at each call is not enough, since it sees only the caller's thread |

Cargo's static archive exports all of zstd and liblzma. A host with its own zstd could replace ours without any error, and devices must recompress to the issuer's exact bytes.
So the archive is linked into one object that shows only the interface, and both libraries are made from that. The test defines a `ZSTD_createDCtx` that aborts.

## Size

The aim was 6 MB. **On x86-64 it is missed: the stripped shared library has 8.7 MB.** These are the steps, with Rust 1.95.

| Step | Stripped | Gain | Processor time to fetch 8 MB and a list of 100,000 ids, three runs |
|---|---|---|---|
| The whole program | 33.1 MB | | |
| Only what the interface reaches, with full link-time optimisation | 12.8 MB | 20.3 MB | 0.35, 0.39, 0.45 s |
| `opt-level = "z"`, except for hashes, signatures, codes and patches | 8.7 MB | 4.1 MB | 0.45, 0.45, 0.57 s |
| Not taken: folding identical code, with gold | 8.6 MB | 0.1 MB | |
| Not taken: packed relocations, which need glibc 2.36 | 8.6 MB | 0.2 MB | |

The first gain is of three changes together, which were not built apart: no issuer, no commands or servers, and full in place of thin optimisation. A lookup took 6 to 7 µs in both builds.
The times are from a busy machine. The small build also takes less to compile: 8 minutes of processor time against 12.

The guess was that `"z"` would halve the size. It took off a third. What is left has no large piece: 1.4 MB of tables for unwinding, 0.9 MB each of the node and the daemon, 1 MB of sorts and B-trees that are
compiled once for each type, and about 1 MB for HTTPS. `panic = "abort"` would drop most of the tables, but then a bug ends the host. Without those and HTTPS it would still be over 6 MB, so neither is an option of the build.
Secret classes and other work have since made it 8.9 MB. For 32-bit Arm, Rust 1.94 gives 7.2 MB, and the example ran once under QEMU.

## Valgrind

The first run crashed in `rustix`, which asks the kernel where the clock's code is mapped. Under valgrind that address is not mapped. Its feature `use-libc-auxv` asks the C library instead. A user's own valgrind run would have met the same crash.

Valgrind then reported branches on undefined bytes, all in one function of the node, which has no unsafe code. The guess was that the optimiser reads the payload of an empty `Option`, and the machine code bears that out.
The function tests an inner tag first, and then throws the result away with a conditional move if the outer tag says that there is none.

A run with the check on fetched a secret list, a secret file, and gzip, xz and random bundles over UDP, and then their patches. All 34 reports were of that one jump, and none was in zstd, liblzma or the code for sockets.
The library is stripped, so a suppression cannot name the function, and any change could move such reports. So CI checks addresses and leaks, and not undefined values.

## Making the issuer optional

A device used the issuer's crate for three things. The readers of tar files and OPA bundles became `driftcast-archive`. The record of a listed file moved to the store. And a device opened the issuer, with its bucket, only to see whether
a directory was one; now it looks at the settings file. Marking each function that only the issuer calls would have put dozens of `cfg` lines in the daemon, so the build without the issuer allows unused code, and the default build still forbids it.

## Trying it with faults

A model that wrote none of it followed the manual's page with the built packages, and every command worked as typed. It then tried these, on x86-64.

| What | Result |
|---|---|
| Nineteen odd configs; cut, empty and foreign files to import | Each fault was named, and nothing ended the host |
| Fifteen starts and stops each with UDP, KISS, serial, Unix and HTTP links, and ten starts that failed halfway | No thread was left, and the count of descriptors did not grow with the starts |
| Forty calls of `exit` at random moments, beside a thread that looks ids up | No crash, and the next start had everything |
| A umask of 0 or 077, and closed standard streams | Secret files were never readable by others, and the calls worked |
| A full disk, a cut or deleted bundle, a deleted directory | The device said so, and recovered once the cause was gone |
| A host that has used up its descriptors | [A secret list gave no answer](bugs/secret-list-unanswered-without-descriptors.md) |
| A calling thread with 16 kB of stack | It crashed. With 24 kB it worked, so the manual asks for 32 |
