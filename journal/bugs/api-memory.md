# API clients got a small daemon killed, and slow ones were cut off

Scripts: `api_clients_kill_small_daemon`, `slow_reader_is_cut_off`.

- **Found by** a model that tested the clients.
- **How it showed.** 120 downloads passed a limit of 32 MB. A steady reader at 60 kB/s lost its connection.
- **Cause.** Each download had a compressor and megabytes of socket buffer, and so large a buffer is rarely writable.
- **Fix.** The buffer is small, and downloads of over one piece are bounded by the memory limit.
- **Test.** The scripts.
- **Cost.** With 32 MB, a ninth large download waits, and gets 503 after 15 s. The buffer limits a download over a long path.
