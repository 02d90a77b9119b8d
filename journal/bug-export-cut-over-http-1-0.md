# A cut CSV export looked whole over HTTP/1.0

An independent tester (a model) found it. Behind a proxy that speaks HTTP/1.0, a restart ended the download with no error.

- **Cause:** Without chunks or a length, a closed connection is the normal end of a reply.
- **Fix:** Such a CSV is encoded once to count its bytes, and sent with a `Content-Length`. Refusing HTTP/1.0 would have broken those proxies.
- **Cost:** Twice the encoding time, only over HTTP/1.0.
- **Test:** `TestLongCSVHasALengthOverHTTP10`
