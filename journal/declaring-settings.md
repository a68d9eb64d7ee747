# Declaring settings and counters

## The problem

A setting was a field of one struct, a line with its range in the parser, and a row in the manual. A counter was a field, a line in the report and a line for Prometheus.
Both structs were in `Context`, so an edit recompiled 101 or 85 files, and everybody who added one met in the same lines.

## Options

| Option | Why not |
|---|---|
| A struct for each area, all members of one | Fields stay plain, but `Context` includes them all, and the range and help are still in a second place |
| A macro that lists them | One place, but every file still depends on the whole list |
| Looking them up by name | A misspelt name compiles |
| A typed key for each, which registers itself | Chosen |

## As built

An area's `settings.h` or `metrics.h` defines keys, and code says `settings[setting::heartbeat]` or `counters[metric::fences]`. The values are in a vector, so a new key changes no type,
and recompiles only what includes that area's header. The parser, the table in `docs/settings.md`, the report and `/metrics` walk the list.

The costs are a longer spelling, and a few loads and a bounds check for each use. `DeliveryWriter`, which counts every delivery, keeps a reference to its counter. Keys register before `main()`,
so no `Settings` or `Context` may be a global. Counters are now reported in the order of their names.

Gauges, and the figures of the runtime and the gateway, are computed where the report is made, and still have a line in `metrics.cpp`.
