# The general index

**Status: stands.** It replaces the special cases of [shapes.md](shapes.md).
