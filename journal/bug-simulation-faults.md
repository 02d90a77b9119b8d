# Two seeds failed through faults of the simulation itself

- **Found by** a model, in a run of seeds 700001 to 720000.
- **Seed 714966** never ended. An old disk's saved set had one member left after a move, and the fault injector looped to draw a second. The product is safe there: a set counts only if it equals a quorum's, and the node erases this one before it is ready.
- **Seed 704506** could not read a gateway's cells. The gateway had lost power within `PollRequest`, and the simulation still sent its push.
- **Fix.** The injector skips such a set, and a gateway without power sends nothing. No check changed.
- **Test.** Both seeds pass on commit bba488e with these two changes alone. Later changes give the seeds other runs.
