# Revocations as a stream

Figures are simulated seconds.

## The problem

Every case had a few revocations of 20 ids. Real ones come singly, all day. So six cases now add one to three ids to a sorted list, every five minutes, every minute or every 10 s.
Trucks needed up to fifteen times the limit, which is the missed ids at the link's bare rate. Three causes showed in traces:

- **Each tiny step studied the old list again,** for 23 ms on a slow truck. The differ had charged a study a byte for each 16 KB, however short the step was.
- **A small list forgot after 128 steps,** which is 21 minutes of such a stream. Trucks beyond that fetched the whole list.
- **The stream's symbols were fitted to its last steps,** and so were the smallest allowed. But a tiny step travels in its statement, and whoever needs symbols lacks many steps.

A study is now at most 32 times as long as its step's literals, or 1 KB. History is kept by its bytes, up to 8,192 steps. Symbols are fitted only to steps that need them.
Once the fleet's oldest program allows it, a sorted file is patched by its lines, with no study at all.
