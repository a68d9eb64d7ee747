# A padded header name passed for another

**How it showed.** A publisher could forge `destination` or `weir-type` for readers that trim names, by adding a space.

**Cause.** Reserved names were looked for without trimming.

**Fix.** Such an attribute is given only in `weir-attributes`.

**Test.** `Attributes.APaddedNameCannotPassForAnother`.

**Found by** an independent test of the clients.

**Cost.** A reader must take such an attribute from `weir-attributes`.
