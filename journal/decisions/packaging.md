# The image, the chart and the Debian package

## Problem

Installing meant five commands as root on each machine, and there was nothing for Kubernetes. The build machine and CI have no container engine, no cluster and no
running systemd, so the harder question was how to check such artifacts at all.

## Tools

| Option | Verdict |
|---|---|
| A Dockerfile | Cannot be built or checked without an engine. |
| nfpm and go-containerregistry | Not tried. They would put two dependency trees into go.mod, or into CI's installs, for one binary and nine small files. |
| `dpkg-deb`, `umoci` and `helm package` in one script | Chosen. All are distribution packages. With a warm Go cache the build takes seconds; the first static build took 28 s on 2 cores. |

There is one Debian package, not one for each role: the roles share the 60 MB binary and differ only in the unit to enable.
The image takes Mozilla's roots from Debian's directory, not the machine's merged list, which can include private authorities.

## The chart

| Question | Options | Choice |
|---|---|---|
| Workload | One StatefulSet gives a rolling update, but every pod would mount every node's key, and only the last ordinal could be removed, whereas a replacement takes a new id. | One for each aggregator, with `OnDelete`, because they would otherwise all restart at once. |
| Bundle | A mounted Secret is read-only, and the node saves revocations into its bundle. The image has no `cp`, and a plain copy at each start would undo those revocations. | `storesum install-bundle` in an init container, onto a second volume. It keeps an existing catalog. |
| Secret | One key for each file was the first plan. But `catalog.json` of a new chain with 2,400 stores and three categories has 890 kB, against a limit of 1 MiB. | A gzipped tar archive: the catalog shrinks to 272 kB. |
| Peers | `/readyz` needs a quorum, so Services that list only ready pods would never let a new chain start. | `publishNotReadyAddresses`. |

## Checks

Linting shows little, and rewriting ports and paths for loopback would test other arguments than those shipped, without TLS. The test therefore gives each machine a network namespace and a chroot, and
runs the rendered arguments and the units' commands unchanged, as their users. Public names resolve only at the stores, and Service names only in the pods. It takes 12 to 22 s on 2 shared cores with a warm Go cache.
A misspelt unit setting fails it. Dropping the `/tmp` volume at first did not, because a small workbook needs no temporary file; the test now writes there.

Once, by hand, the chart went to kube-apiserver and kube-controller-manager 1.34.3 without nodes. Strict validation and the `restricted` level passed, pods and claims were created, `helm upgrade` restarted
nothing, a deleted pod got the new image, and uninstalling kept the claims. It also showed that `dataSize` cannot change. That is not in CI, since it adds large downloads and runs no pod.
skopeo converted the image, but no registry received it.
