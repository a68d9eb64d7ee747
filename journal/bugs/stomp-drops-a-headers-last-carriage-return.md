# A STOMP 1.1 header lost a carriage return at its end

**How it showed.** A SEND of version 1.1 with a header whose value ended in CR was saved without that byte.

**Cause.** The decoder took CRLF for a line's end in every version. Only 1.2 says so, and 1.1 has no escape for CR.

**Fix.** In version 1.1 the CR is kept, unless the frame's command ends with one too, which shows that the client ends its lines with CRLF.
Version 1.0 is as it was, since every CONNECT is read by its rules.

**Test.** `Decoder.KeepsACarriageReturnThatEndsAHeaderOfVersionOnePointOne`.

**Cost.** A STOMP 1.1 client that ends a command with LF and its headers with CRLF now sends the CRs as part of the values.

**Found by** an independent tester of the clients.
