//! The store's promises, on disks that crash, fail, fill and rot.

mod copied_floors;
mod crashes;
mod disks;
mod lists;
mod old_floors;
mod old_stores;
mod opening;
mod rig;
mod rollouts;
mod space;
mod watching;
