# A newcomer's first hour

**Status: a record, at commit `a1740c47`.** A model that was new to the code followed the README and the manual.

## The method

`debootstrap` made a minimal Debian 12 with only `git`, `make`, `sudo` and CA certificates added. An ordinary user had a
fresh clone there, in a chroot held to two cores, with no compiler cache. Other work shared the machine, so the times
may be long. Each step was run once.

| Step | Time | Result |
|---|---|---|
| `make demo` | 9 min 12 s, with the packages and the build | Passed. 150 sessions were owed 81,700 deliveries, and nothing was wrong. p50 was about 14 ms, and the worst second's p99 32 ms |
| The README's three terminals, a restart of the subscriber, and a killed broker | Seconds | Passed |
| `make test` | 70 min, of which the tests took 44 | **460 of 492 passed** |

The root then took 6 GB.

All 32 failures came before any check. Linux refuses a new user namespace to a process in a chroot, so the 26 cases of
`broken_link`, `client_link`, `long_path` and `pasted` ended with `unshare failed`. In the six of `console`, Chromium
exited at its start. Its sandbox needs the same namespaces, but that cause was not confirmed. They were not run again in
that root, so it does not show that they pass for an ordinary user on a real machine. `tests/README.md` now says what
they need.

## What tripped, and what was done

| Found | Done |
|---|---|
| `make demo` installed 522 packages, of which 336 were Node.js's | Those, mypy, gnuplot and Python's STOMP client moved to `tests/packages.txt`. The clean root was not made again afterwards |
| `x == 1` was told that a number was expected, and `&&` that it was unexpected | The error says what to write |
| `symbol = "AAB"` is accepted, and matches nothing, since it compares two attributes | The manual warns of it. It cannot be refused, because odd names need those quotes |
| The program still called itself 0.1.0, whose brokers cannot open its folders | It is 0.2.0 |
| The manual gave the peer protocol as version 2, and it is 3 | Corrected |
| `scripts/install-packages` said that it starts no service, but the tests' packages start D-Bus | It now claims that only of etcd and Prometheus |
| On a new cluster, `weir top` lists old `awaiting_init` notices, which advise a command that `weir up` has made needless | Left |
| `weir sub --from` says "still trying" at the redirect with which every replay begins | Left |

## Files as people save them

A small table, some JSON lines and an inventory were each written again in other encodings, line endings and layouts.

| Input | Variants | As expected | Refused, with the cause | Published as typed |
|---|--:|--:|--:|--:|
| `weir pub --csv` | 71 | 40 | 11 | 20 |
| `weir pub` | 23 | 12 | 7 | 4 |
| `weir plan` | 24 | 11 | 13 | |

Most of the last column had other content on purpose, or spelled a time another way. But Weir has no schema, so a row of
totals or of units becomes an event, and `n/a` or full-width digits become text. `--types` is the guard against such a
cell. Lines that end in a lone carriage return are refused. Nothing crashed, and nothing was changed.

## The manual

`docs/` went from 27,600 words to 22,000 as `wc` counts them, or 20,000 without the bars of tables and other bare
punctuation. About 1,500 of the difference were moved and not cut: the gateway's rarer rules, the operators' requests,
and the meaning of each field now lie beside their code. The rest repeated `--help`, a header or another page. The
promises, the limits and the runbooks were hardly shortened, since nearly each sentence there is a fact that is stated
nowhere else.
