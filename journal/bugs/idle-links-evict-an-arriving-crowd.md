# Idle links evicted an arriving crowd

Script: `idle_links_evict_an_arriving_crowd`.

- **Found by** a model that tested the fixes to gateways.
- **How it showed.** A gateway had room for 190 guests, and two idle links. Of 150 that came to a third within a second, 74 were evicted.
- **Cause.** [Each link's share](several-full-links-pass-a-gateways-memory.md) had an even part of the free room for a second, and a link at its share evicted.
- **Fix.** The links draw on one count of the node's free links, and evict nobody for a newcomer while it lasts.
- **Test.** The script.
- **Cost.** If one link takes all the free room and others then fill their shares, the node has too many links until the next second. It never has twice its limit.
- **Left.** Rows are still shared only by the second.

## The last guest

Evictions fell from 385, but one run in four still evicted one guest.

- **Cause.** Each idle link's room to grow was rounded up, and set aside first. With 149 guests and seven idle links, that left the busy link a share of 148.
  With 185 guests it left 176.
- **Fix.** While the node has no more guests than it may, no link's share is below what it holds.
- **Test.** The script, and `a_link_gives_way_only_once_the_node_has_too_many_guests` for every count.
- **Cost.** The shares can add up to a sixteenth more than the limit. The fullest link gives way a second after that room is used.
