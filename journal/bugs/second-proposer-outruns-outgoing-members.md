# Outgoing members could confirm a catalog after the new ones had edited it

- **Found by** a developer (a model), by reading. It was shown in the simulation only.
- **Symptom.** The members change from a, b and c to a, c and d. b has accepted that and c has missed it, and both are cut off. a and d acknowledge a revocation, while b and c confirm the old catalog to each other.
- **Cause.** Only the request that changed the members waited for a majority of the outgoing ones. The next request did not.
- **Fix.** A member that has accepted other members counts in no confirmation until it installs a successor. A majority has accepted each such change, and it meets every half. The wait for outgoing members is deleted.
- **Rejected.** Making every request wait: a node that has restarted or skipped a revision does not know the outgoing members.
- **Cost.** If the proposer fails within that round, its voters confirm nothing until another finishes it, after about 1 s.
- **Tests.** `simulation.TestOutgoingMembersConfirmNoCatalogAfterAnEditOfTheNewOnes`, with a planted bug, and `replica.TestNodeThatHasVotedForOtherMembersConfirmsNoCatalog`. Every seed of the register checks the property too, but 300 of them did not catch the planted bug.
