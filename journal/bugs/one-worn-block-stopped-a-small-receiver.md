# One worn block stopped a small receiver

Tests: `worn.rs`, in `driftcast-receiver`.

- **Found by** a model that tested the receiver.
- **How it showed.** A bad block among a payload's rows kept that release out for good, at three erasures every ten seconds. A bad block of the records, with a restart at the error, made every later start fail.
- **Cause.** A failed write was left to a later try, which was meant to come upon other blocks. But rows keep the blocks that they began with, and a restart forgot which blocks had been tried. The tests had failed each operation once, and no block for good.
- **Fix.** The writer itself moves a file's last block when a write fails, and a record tries the next place. Each tries four blocks at once. The move after a restart is now the same code.
