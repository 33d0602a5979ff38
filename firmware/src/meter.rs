//! The heap, and the figures behind the console's `costs`. A product needs only the heap.

use core::alloc::{GlobalAlloc, Layout};
use core::fmt;
use core::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use driftcast_receiver::Counters;
use embedded_alloc::LlffHeap;

use crate::board;

const HEAP_BYTES: usize = 43 * 1024;
/// With `-icount shift=0`, QEMU takes a nanosecond for each instruction.
const INSTRUCTIONS_PER_TICK: u64 = 40;

/// It notes the highest address that it has given out, so that the figure includes the holes below.
struct Heap(LlffHeap, AtomicUsize);

#[global_allocator]
static HEAP: Heap = Heap(LlffHeap::empty(), AtomicUsize::new(0));
static mut HEAP_MEMORY: [u64; HEAP_BYTES / 8] = [0; _];

// SAFETY: it passes each call on unchanged.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let start = unsafe { self.0.alloc(layout) };
        self.1.fetch_max(start as usize + layout.size(), Relaxed);
        start
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        unsafe { self.0.dealloc(start, layout) }
    }
}

pub fn init_heap() {
    // SAFETY: `main` calls this once, before anything is allocated.
    unsafe { HEAP.0.init(&raw mut HEAP_MEMORY as usize, HEAP_BYTES) }
}

/// The most that the stack has held. It was filled with a pattern at the start.
fn stack_bytes() -> usize {
    unsafe extern "C" {
        static _stack_end: u32;
        static _stack_start: u32;
    }
    let (lowest, top) = (&raw const _stack_end as usize, &raw const _stack_start as usize);
    // SAFETY: these addresses lie within the stack.
    let is_used =
        |address: &usize| unsafe { (*address as *const u32).read_volatile() } != cortex_m_rt::STACK_PAINT_VALUE;
    top - (lowest..top).step_by(4).find(is_used).unwrap_or(top)
}

/// Runs `work`, and counts its instructions.
pub fn count<T>(work: impl FnOnce() -> T) -> (T, u64) {
    let start = board::ticks();
    (work(), u64::from(board::ticks().wrapping_sub(start)) * INSTRUCTIONS_PER_TICK)
}

#[derive(Default)]
pub struct Tally {
    count: u64,
    sum: u64,
    most: u64,
}

impl Tally {
    pub fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (result, instructions) = count(work);
        self.add(instructions);
        result
    }

    fn add(&mut self, instructions: u64) {
        (self.count, self.sum, self.most) = (self.count + 1, self.sum + instructions, self.most.max(instructions));
    }
}

/// The instructions for each kind of work.
#[derive(Default)]
pub struct Meter {
    pub start: Tally,
    pub lookup: Tally,
    signature: Tally,
    symbol: Tally,
    forgery: Tally,
    activation: Tally,
    other: Tally,
}

impl Meter {
    /// Counts a frame by what it did.
    pub fn note_frame(&mut self, before: Counters, after: Counters, instructions: u64) {
        let tally = match after.symbols.wrapping_sub(before.symbols) {
            _ if after.activations != before.activations => &mut self.activation,
            0 if after.signature_checks != before.signature_checks => &mut self.signature,
            0 if after.forgeries != before.forgeries => &mut self.forgery,
            0 => &mut self.other,
            // An anchor may have released several that were waiting.
            symbols => return (0..symbols).for_each(|_| self.symbol.add(instructions / u64::from(symbols))),
        };
        tally.add(instructions);
    }
}

impl fmt::Display for Meter {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "stack {} B; heap {} B", stack_bytes(), HEAP.1.load(Relaxed) - &raw const HEAP_MEMORY as usize)?;
        let Self { start, lookup, signature, symbol, forgery, activation, other } = self;
        let names = ["start", "lookup", "signature", "symbol", "forgery", "activation", "other"];
        for (name, Tally { count, sum, most }) in
            names.iter().zip([start, lookup, signature, symbol, forgery, activation, other])
        {
            write!(out, "; {name} {count} times, mean {}, most {most}", sum / count.max(&1))?;
        }
        Ok(())
    }
}
