# Two keys from a table look alike to most subscribers

**Open. Found by** an independent test of the clients.

**How it showed.** The cells `1.1` and `1.10` are two keys, but `weir sub` showed both as the number 1.1. A screen that was kept by key had one row for them, and dropped it when either left.

**Cause.** [Untyped text](../key-equality.md) is a key by its spelling, and is shown as its number. Only C++ and STOMP can read the spelling.

**What failed.** A fraction that ends in a zero was shown as text. The two keys then looked different, but `test_a_key_is_the_same_from_a_table_and_from_json` failed, since text that is shown so is only text as a key. It was undone.

**Fix.** None. These were weighed too:

| Way | Why not |
|---|---|
| Show a key as text unless it is its number's shortest spelling | The cell `8.0` is the same key as the 8 of JSON. A screen would then keep two rows for one key, and a leave would miss one |
| Make the two spellings one key | One version's value would replace another's, which loses data |
| Give the spelling to Python, Java, C and `weir sub` too | It would work, for programs that then use it. It is a new interface in each client |

No way of showing one value can be right for all three, since each cell equals the number 1.1 but not the other cell.

**Test.** `test_two_spellings_of_a_number...`, which is expected to fail. **Cost.** None.
