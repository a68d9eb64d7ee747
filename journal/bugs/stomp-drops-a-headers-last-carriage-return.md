# A STOMP 1.1 header lost a carriage return at its end

**How it showed.** A SEND of version 1.1 with a header whose value ended in CR was saved without that byte.

**Cause.** The decoder took CRLF for a line's end in every version. Only 1.2 says so, and 1.1 has no escape for CR.

**Fix.** In version 1.1 the CR is kept, unless the frame's command or blank line ends with one too, which shows that the client ends its lines with CRLF.
Version 1.0 is as it was, since every CONNECT is read by its rules.

**Test.** `Decoder.KeepsACarriageReturnThatEndsAHeaderOfVersionOnePointOne` and `Decoder.TakesABlankLineWithACarriageReturnToShowThatHeadersEndWithOne`.

**Cost.** A STOMP 1.1 client that ends its command and blank line with LF, but a header with CRLF, now sends that CR as part of the value.

**What failed.** At first only the command was looked at. A client that used CRLF for all the rest got a receipt for an event whose `destination` ended in CR, and so matched nobody.

**Found by** an independent tester of the clients.
