// Package conformance checks the public interface on real processes, with plain HTTP and generic JSON. Each file in
// testdata is one scenario, small enough to compute by hand.
//
// A line is a command, and an indented line continues it. "=> STATUS PATTERN" at its end states the expected reply,
// which is otherwise any 200. Bodies and patterns are YAML flow values. A pattern's mapping may omit keys, its list
// must match in length and order, "!absent ~" forbids a key, and "!contains TEXT" matches part of a string.
//
//	init COUNT CLOCK CHAIN     Creates a chain with COUNT aggregators. CHAIN overrides keys of defaultChain.
//	                           CLOCK is the gateways' --manual-clock, or "system".
//	apply CHAIN                Overrides keys of the chain file, and runs storesum cluster apply.
//	start NODE...              Starts nodes together, and waits for /readyz.
//	kill NODE...               Sends SIGKILL.
//	send STORE COUNT BODY      Posts COUNT copies of a transaction, with "$n" replaced by 0, 1 and so on.
//	sell STORE COUNT NAME TIME CATEGORY:UNITS:CENTS...
//	                           Sends the sales txn-NAME$n, each by its own shopper.
//	settle STORE               POST /v1/settle.
//	clock STORE TIME           POST /v1/clock. The aggregators' clocks follow the latest one.
//	call NODE TOKEN METHOD PATH [BODY]
//	                           Sends BODY as it is. TOKEN is analyst, pos, admin, wrong or none.
//	query FROM[..TO] [BODY]    Waits until the stores' versions are acked, and queries each running aggregator.
//
// "$past" stands for the date three days ago. Every scenario also checks the invariants in invariants_test.go.
package conformance
