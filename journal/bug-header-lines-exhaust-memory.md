# Unfinished headers took 17 times their size, with no token

- **Found by** an independent tester (a model).
- **Symptom.** 500 connections with 64 KB of short header lines took 523 MiB of a gateway. Now 37.
- **Cause.** net/http bounds the bytes of headers but not their lines, and nothing bounded the connections.
- **Fix.** The listener counts lines until the headers end, and keeps 2,048 connections that await a request. Past that,
  the oldest is closed.
- **Considered.** A lower byte limit breaks long URLs. A limit on accepted connections lets stalled callers lock out the
  tills.
- **Cost.** net/http no longer sees the TLS connection, so the listener reports a failed handshake itself.
- **Test.** `httpapi.TestHeaderLinesAreLimitedInEachRequest`, `httpapi.TestLongestWaitingConnectionGivesWay`
