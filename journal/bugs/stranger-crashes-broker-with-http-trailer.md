# One HTTP request ended a broker

**How it showed.** A request with no credential, a chunked body and a trailer of 70,000 bytes aborted a broker of a secure
cluster.

**Cause.** The parser's limits do not cover trailers. It throws for a field of over 64 KiB, and nothing on the HTTP thread caught
that.

**Fix.** The server reads the socket itself and counts the bytes of each head. It answers a chunked body with 411. Its thread
survives an exception, and closes that connection when its timer runs out.

**Test.** `HttpServer.*` in `src/runtime/http/server_test.cpp`, which also sends the real server 400 requests with long runs in
random places.

**Cost.** An HTTP request with a body must have a Content-Length.

**Found by** the independent review of `6f17164`.
