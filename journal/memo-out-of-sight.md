# Taking the memo out of the shipped interface

The lab shares pure work between the devices of one process through a `Memo`. It was a parameter of 29 functions, among them
`VerifiedBundle::check`, so any caller could supply the hash that promise 1 rests on.

| Option | |
|---|---|
| No sharing | 351 devices on one core would each patch and hash every 8 MB bundle. Not built |
| One hook for the process | Tests run several simulations at once, some with sharing turned off. Not built |
| A guard that clones an `Arc` into a thread-local | An atomic write to one shared counter for each frame, from every thread. Not built |
| **A scoped thread-local (`scoped-tls`), only with the `lab` feature** | Setting it stores one pointer. Without the feature the code is not there |

A call that the lab forgets to wrap only does its own work, so a mistake costs time and never an answer. Cargo unifies features, so a build of the
whole workspace has the hook in the daemon too, where nothing sets it. Packages are built with `-p driftcast`. The fake disks are behind the store's
`fake-disks` feature in the same way.
