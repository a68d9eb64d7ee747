# What the fixes of 0.3.0 cost

**Status: a record.** 7fbcd3fa and 72cb4da9 took turns on a quiet machine of 32 cores, three times each. Each run played Tidewater on 9 brokers for 20 s, with TLS and a fresh seed.
No run had an error. The fixes were not measured one by one, and a few to STOMP, keys and recovery came later. Times are in ms.

| | 7fbcd3fa | 72cb4da9 |
|---|---|---|
| p50 | 9.0, 9.0, 8.1 | 8.7, 8.7, 9.5 |
| p99 | 32.3, 27.6, 22.0 | 28.2, 29.7, 32.3 |
| Worst second's p99 | 46.1, 34.8, 34.8 | 37.9, 47.1, 57.3 |
| Longest | 80.5, 71.0, 73.8 | 80.3, 80.9, 82.4 |
| Change p99 | 90.1, 67.6, 54.3 | 75.8, 88.1, 96.3 |
| Brokers' cores | 14.0, 13.7, 13.2 | 14.5, 14.2, 15.4 |
| With a broker killed: p99 | 34.8, 48.1, 31.2 | 52.2, 30.2, 35.8 |
| Its longest | 173, 240, 157 | 285, 209, 210 |

The brokers take about 6% more processor time. The latencies' ranges overlap, but most medians are worse. The host withheld 1.1 cores in the run with 285 ms, and at most 0.6 in the others.

## After further fixes

The same method, with 86723c5f. It also erases files before reusing them, and gives subscribers evidence of every event that they confirm.

| | 7fbcd3fa | 86723c5f |
|---|---|---|
| p50 | 9.5, 9.0, 8.2 | 9.7, 8.4, 9.0 |
| p99 | 29.7, 29.7, 22.5 | 34.8, 25.1, 26.6 |
| Worst second's p99 | 41.0, 57.3, 29.2 | 79.9, 36.9, 34.8 |
| Longest | 67.0, 93.7, 63.9 | 114, 85.0, 61.2 |
| Change p99 | 79.9, 77.8, 57.3 | 106, 64.5, 67.6 |
| Brokers' cores | 13.8, 14.1, 13.5 | 15.2, 14.2, 14.4 |
| With a broker killed: p99 | 36.9, 26.1, 24.6 | 32.3, 30.7, 31.7 |
| Its longest | 175, 146, 151 | 265, 191, 217 |

Processor time is still about 6% higher. A failover is slower in every run, by 66 ms at the median. Which fix costs that was not traced.

## With reserved quotas

The same method, with ca90981e. It also reserves quotas, and says in each checkpoint which sessions that covers.

| | 7fbcd3fa | ca90981e |
|---|---|---|
| p50 | 9.2, 8.1, 7.9 | 8.7, 8.7, 9.2 |
| p99 | 28.2, 23.0, 22.5 | 27.6, 27.1, 29.7 |
| Worst second's p99 | 36.9, 30.2, 43.0 | 37.9, 38.9, 41.0 |
| Longest | 83.0, 74.5, 74.1 | 69.3, 61.9, 82.0 |
| Change p99 | 73.7, 58.4, 56.3 | 77.8, 73.7, 77.8 |
| Brokers' cores | 13.8, 13.5, 13.2 | 14.6, 14.3, 14.5 |
| With a broker killed: p99 | 27.6, 35.8, 25.1 | 33.8, 31.2, 28.7 |
| Its longest | 186, 159, 174 | 142, 176, 180 |

Processor time is 7% higher, and the median p99 is 4.6 ms higher. The slower failover of the last table did not show.

## At the end

The same method, with 42888f90, and two more loads. It also has four more bytes in each record, and a count in each entry with events. Only four small mends to standbys and quotas came later.

| | 7fbcd3fa | 42888f90 |
|---|---|---|
| p50 | 8.4, 7.9, 10.5 | 10.0, 9.7, 8.7 |
| p99 | 26.1, 23.0, 37.9 | 32.8, 31.7, 26.1 |
| Worst second's p99 | 37.9, 37.9, 79.9 | 73.7, 57.3, 33.8 |
| Longest | 90.2, 78.8, 109 | 113, 99.4, 72.9 |
| Change p99 | 69.6, 57.3, 106 | 92.2, 92.2, 65.5 |
| Brokers' cores | 13.7, 13.3, 14.9 | 15.4, 15.3, 14.2 |
| With a broker killed: p99 | 31.7, 29.2, 34.8 | 32.3, 67.6, 41.0 |
| Its longest | 164, 225, 223 | 181, 309, 229 |
| Its cores | 13.0, 13.0, 13.3 | 14.1, 15.2, 14.3 |
| On 3 brokers: p99 | 31.7, 27.6, 30.2 | 37.9, 34.8, 32.3 |
| Their cores | 7.9, 7.4, 8.2 | 8.8, 8.3, 8.0 |
| Nearly idle: p99 | 2.8, 2.7, 2.9 | 3.0, 3.1, 2.7 |
| Its longest | 5.4, 5.1, 11.5 | 6.5, 40.3, 7.3 |

The medians of processor time are 5 to 12% higher, and those of p99 under load are 5 to 9 ms higher. The machine was less quiet than before: its host withheld 1.2 cores in the run with 309 ms, and 0.6 in the older build's worst.
