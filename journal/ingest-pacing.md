# Pacing ingest while pages wait

## Problem

A storm took as many cores as it could get, although its data has 2 s to become visible and its backlog 10 s.
