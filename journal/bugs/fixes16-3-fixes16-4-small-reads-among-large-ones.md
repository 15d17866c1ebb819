# fixes16-3 and fixes16-4: small reads let large ones fill a slow link

**Found by** a model tester of [fixes13-1's fix](fixes13-1-small-replies-open-a-filled-window.md), which caused the first and missed the second. Both are open. Release 0.5 has no reply window, so every such batch fills the link.

| Identifier | Symptom at 10 Mbit/s | Cause |
|---|---|---|
| fixes16-3 | With batches of 100 large reads and 8 small reads/s, all with a timeout of 0.4 s, writes timed out in 4 of 5 runs | A small reply that ends a burst also ends the filled state, so the next batch exceeds the window |
| fixes16-4 | With 20 small reads/s beside the batches of fixes13-1, up to 43 of 100 writes timed out | The window is never idle, so the growth from small replies stays |

Both kinds of read declare the same size, so the [window](../reply-window.md) cannot tell them apart before their replies.

| Option, examined by reading | Objection |
|---|---|
| Reset only the window, and keep the filled state | Bursts of small reads with a short timeout would be refused for good after one stall, since each refusal renews that state |
| Grow only by the bytes received while the link counts as filled | A load with few large replies would be refused for many seconds after a stall on a fast link |
| Undo fixes13-1's fix | Its case needs neither short timeouts nor overlapping reads |

**Tests.** `small_reads_do_not_let_later_bursts_of_short_reads_fill_the_link` and `overlapping_small_reads_leave_no_window_to_the_next_batch_on_a_filled_link` (sim) are the expected failures.
