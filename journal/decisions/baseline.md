# The baseline commit

`889510a365eccd96098064c0bc20f00795a5be16`, tagged `baseline`. Later versions are measured against it.

It is the first commit on which all three of these passed:

```sh
storesum demo --exit
storesum demo --exit --stores 200 --kill-aggregator
storesum bench storm-hour --preset small --json
```

The demos already passed at 121ff8b, but the benchmark could not read the catalog file there.

It is not a naive prototype. It already has columnar segments, rollups, vector kernels, the binary result encoding and hedging,
because those were designed in from the start. Its weak points were corrections (each read walked every unflushed layer) and
checksums on every read. [first-release-figures.md](first-release-figures.md#against-the-baseline) has its figures.
