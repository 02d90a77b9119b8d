# Work outside the gateway's mutex

Bulk ingest was about 160,000 transactions a second, against a target of 200,000. In a profile, the shopper's HMAC was 11% of the time under the mutex, and the category lookup 10%.

A batch of 16 lines or more now does both in its request's goroutine. The engine uses the result only if its key and catalog are still the same.
An id with capitals, and any id while the fold holds hashes of an earlier key, still depends on the fold's state, so it is hashed under the mutex.

The profile bounds the gain at 27%. It is not measured on an idle machine. The restart time is unchanged.
