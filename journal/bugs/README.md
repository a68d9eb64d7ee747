# Bugs

**Status: a record.** Each bug has a file here, named after its symptom, that says how it showed, what caused it, how it was fixed, which test shows that, and what the fix cost.
There is no index: list the folder, or search it. A review of `6f17164` reproduced the first 106. What is still open is in the [known issues](../../docs/known-issues.md).

## What the fixes cost together

`bench/load/run nine --seconds 20` plays the full load on 9 brokers, without TLS. It ran on an otherwise idle machine of 32 cores, three
times for each build, in turn. No run had an error or a refusal. The fixes were not measured one by one, but waiting for both disks before
delivery is the likely cause of the added latency. A few small fixes came after `4639016`.

| Build | p50, ms | p99, ms | p99 of the worst second, ms | Change p99, ms | Brokers' cores |
|---|---|---|---|---|---|
| `6f17164` | 9.0, 8.7, 8.7 | 16.1, 15.4, 16.1 | 18.9, 17.9, 28.2 | 129, 121, 135 | 6.62, 6.51, 6.47 |
| `4639016` | 10.2, 10.2, 10.5 | 18.9, 19.5, 20.5 | 23.6, 26.6, 24.1 | 147, 143, 152 | 6.85, 6.81, 6.99 |

Later, `bench/tls_cost --rounds 1 --seconds 15` played the same load without security and with it, again three times for each build, in
turn. By then the delivery lease and all the accounting for tenants were in. No run had an error. The machine's speed varied, so only
figures in the same place of each list ran side by side.

| Build | Security | p50, ms | p99, ms | Change p99, ms | Brokers' cores | Brokers' memory, MB |
|---|---|---|---|---|---|---|
| `6f17164` | Off | 9.2, 9.5, 8.4 | 17.9, 17.9, 14.9 | 156, 156, 104 | 7.00, 7.06, 5.93 | 3,029, 3,037, 3,020 |
| `16287b1` | Off | 10.8, 10.2, 10.0 | 19.5, 18.9, 18.4 | 148, 139, 125 | 7.13, 6.72, 6.34 | 3,072, 3,065, 3,070 |
| `6f17164` | On | 11.5, 11.0, 9.5 | 70, 59, 37 | 184, 168, 172 | 8.95, 9.08, 8.33 | 3,372, 3,337, 3,319 |
| `16287b1` | On | 15.1, 11.8, 12.0 | 84, 68, 70 | 193, 168, 172 | 9.65, 8.89, 8.85 | 3,404, 3,381, 3,363 |

The same comparison was made once more at `857594b2`. No run had an error. The median of p99 rose from 15.4 to
18.9 ms without security, and from 41 to 65 ms with it. The brokers take 3 to 6% more processor time.

| Build | Security | p50, ms | p99, ms | Change p99, ms | Brokers' cores | Brokers' memory, MB |
|---|---|---|---|---|---|---|
| `6f17164` | Off | 8.7, 8.7, 8.7 | 15.9, 15.4, 15.4 | 135, 115, 109 | 6.24, 5.92, 6.12 | 3,025, 3,037, 3,019 |
| `857594b2` | Off | 10.0, 10.2, 10.0 | 18.9, 18.9, 19.5 | 129, 135, 135 | 6.43, 6.50, 6.46 | 3,078, 3,076, 3,083 |
| `6f17164` | On | 9.7, 10.0, 9.5 | 42, 41, 37 | 172, 176, 172 | 8.49, 8.45, 8.33 | 3,319, 3,306, 3,312 |
| `857594b2` | On | 11.8, 13.3, 11.8 | 52, 72, 65 | 164, 160, 164 | 8.70, 9.21, 8.75 | 3,350, 3,405, 3,358 |

It was made again once every delivery [waited for the edge's backup](slow-clock-prolongs-a-lease.md). No run had an error. **The median
of p99 was then three times that of `6f17164` without security, and over twice with it.** Processor time is about the same.

| Build | Security | p50, ms | p99, ms | Change p99, ms | Brokers' cores | Brokers' memory, MB |
|---|---|---|---|---|---|---|
| `6f17164` | Off | 8.7, 9.0, 8.7 | 17.4, 20.0, 16.9 | 135, 123, 113 | 6.31, 6.37, 6.23 | 3,035, 3,035, 3,040 |
| With that wait | Off | 13.6, 12.3, 12.3 | 68, 54, 54 | 125, 100, 102 | 6.49, 6.07, 6.02 | 3,140, 3,162, 3,119 |
| `6f17164` | On | 11.3, 10.2, 10.8 | 86, 51, 52 | 238, 188, 184 | 9.08, 8.67, 8.86 | 3,352, 3,325, 3,334 |
| With that wait | On | 18.4, 17.4, 18.4 | 115, 117, 115 | 197, 201, 197 | 8.47, 8.44, 8.44 | 3,433, 3,426, 3,419 |

An earlier set ran while other work took the machine's processors. Its p99 was 29-51 ms for `6f17164` against 109-172 ms without security,
and 82-104 ms against 148-221 ms with it.

The last comparison was made at `f8152a97`, on a day when both builds were slower. No run had an error. **The median of p99 is 107 ms against 23 ms without
security, and 168 ms against 80 ms with it.**

| Build | Security | p50, ms | p99, ms | Change p99, ms | Brokers' cores | Brokers' memory, MB |
|---|---|---|---|---|---|---|
| `6f17164` | Off | 10.5, 9.5, 9.2 | 32, 23, 19 | 180, 152, 148 | 7.59, 7.15, 6.96 | 3,064, 3,062, 3,040 |
| `f8152a97` | Off | 19.5, 18.4, 14.9 | 107, 111, 82 | 193, 201, 152 | 7.52, 7.47, 7.03 | 3,211, 3,207, 3,178 |
| `6f17164` | On | 12.0, 13.6, 11.0 | 72, 109, 80 | 180, 295, 221 | 9.64, 9.83, 9.15 | 3,347, 3,408, 3,350 |
| `f8152a97` | On | 28.7, 44.0, 26.1 | 168, 217, 148 | 287, 377, 246 | 8.78, 8.86, 8.74 | 3,460, 3,475, 3,456 |

A second set ran it beside `b9a63897`, which has that wait and lacks the fixes made since. Those cost nothing that could be told from the noise.

| Build | Security | p50, ms | p99, ms | Change p99, ms | Brokers' cores | Brokers' memory, MB |
|---|---|---|---|---|---|---|
| `b9a63897` | Off | 14.6, 14.6, 14.3 | 80, 82, 76 | 143, 143, 139 | 6.96, 6.86, 6.82 | 3,168, 3,178, 3,170 |
| `f8152a97` | Off | 15.9, 15.1, 13.1 | 88, 88, 65 | 160, 156, 123 | 7.15, 7.05, 6.52 | 3,172, 3,173, 3,154 |
| `b9a63897` | On | 27.7, 23.0, 17.9 | 180, 160, 107 | 303, 262, 180 | 8.74, 8.65, 8.44 | 3,464, 3,474, 3,406 |
| `f8152a97` | On | 21.5, 21.0, 17.4 | 139, 143, 109 | 225, 238, 188 | 8.69, 8.69, 8.46 | 3,451, 3,420, 3,434 |

`bench/load/faults --calm --tenants 36 --seconds 15` spread the load over 36 tenants with default quotas, three times at `d2c5f58`. Nothing
was wrong or refused, and no tenant was shed. The machine was overloaded then, so its latencies say nothing.
