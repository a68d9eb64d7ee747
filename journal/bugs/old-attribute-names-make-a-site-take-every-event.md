# Old attribute names made a site take every event

**How it showed.** Once 4,096 attribute names had ever been used at an edge, a filter on a new name went upstream as `TRUE`, and
every event crossed to that site until a restart.

**Cause.** A summary numbers the attributes that its members test, and gave no number back unless it became empty.

**Fix.** Each sweep marks the numbers that members and entries use. If more than a quarter of the table is taken, it frees the
rest. Edges and relays use the same code. A filter that is added while all 4,096 are taken keeps the names that found no number,
and a sweep numbers them once there is room.

**Test.** `ReusesTheNumbersOfAttributesThatNoMemberTests`, `AFilterThatFoundNoNumberForItsAttributeIsNarrowed...` and
`FiltersStayCoveredWhile...` in `src/matching/summary/merged_test.cpp`.

**Cost.** One flag is written for each test that a sweep visits. The limit remains for names that are in use at the same time: a
filter that is added while 4,096 are taken is sent upstream without its new names until some are free. That draws unwanted
events to its broker, as any broad filter does, but none to a subscriber.

**Found by** the independent review of `6f17164`.
