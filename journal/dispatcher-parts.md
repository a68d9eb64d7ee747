# The parts of the Dispatcher

## The problem

`Dispatcher` had 877 lines and 70 methods, and held filters, matched, wrote frames and charged tenants. Those jobs shared one flag, `is_replaying_`, and a dozen counters,
so none could move to another thread, or be changed by one person alone.

## The split

| Class | Job | Writes to |
|---|---|---|
| `FilterTable` | Versions of filters, the index and the summary | A session's `loaded` and `summary_share` |
| `FilterSweeper` | Clearing retired versions, in slices | The table |
| `Matcher` | A `Job` with limits goes in; matches and `MatchingCosts` come out | `Overflows` |
| `MatchingCharges` | Charging tenants for those costs | Accounts, the `LoadShedder` |
| `SessionMatches` | One event's matches, by session | A session's `last_event` and `first_match` |
| `DeliveryWriter` | Frames, limits on bytes, held events. It knows nothing of filters | Connections; a session's `held` and `is_holding` |
| `Overflows` | The sessions that must fall behind | A session's `has_overflowed` and `needs_own_replay` |
| `Dispatcher` | The loop, and the shares of a turn for live events and replays | |

It is a pure move. For seeds 1 to 200 the simulator prints the same trace and digest before and after. `Session` is still 448 bytes.

## Speed

The load was 90,000 bands on one attribute, in 3,000 sessions on 40 connections, with 21 deliveries for each event. The figures are median ns of processor time for an event, in `deliver_live` and the end of its turn.

On a busy machine alternate runs ranged from 717 to 1,329, and showed nothing. Running both programs at once on one core gives them the same conditions.

| Version | Old / new, eight pairs | Instructions |
|---|---|--:|
| First | 1160/1167, 1206/1215, 1180/1177, 789/798, 899/927, 846/874, 770/783, 1123/1125 | +0.5% |
| Matches passed by value, and the test for tenants hoisted | 868/867, 834/837, 836/837, 1248/1252, 1270/1262, 1277/1244, 1141/1141, 822/825 | +0.2% |

`SessionMatches::hide_order` and its sort now show by themselves in a profile, at about a fifth of that program's time.

## What still ties them to one thread

- `Matcher` reads sessions through the table's entries (`wants`, `is_void`), and adds to `Overflows` in mid-match, since later checks of that session are then skipped.
- `SessionMatches` keeps its list heads in `Session`, which is in the cache anyway. Workers that share sessions would each need an array.
- `DeliveryWriter` borrows the socket's buffer for a turn.
- `Index::match` writes to the index, so `FilterTable::match` is not const.
