# A beam by the frame, in one order of priority

This replaces the weights and timers of [beam-shares.md](beam-shares.md). Its floors stay.
