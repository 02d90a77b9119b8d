// Package mirror repeats the changes of a directory, in order, on another machine.
//
// A Source wraps the directory, and a Stream sends its changes to a Receiver. The stream begins with a full copy, which
// the receiver stages beside its own files. Stream.Install then replaces those files atomically. The invariants are:
//
//   - At any moment, and after any power loss followed by Recover, the receiver's directory holds either its files from
//     before the stream, or files that a power loss at the source could have left.
//   - Once Stream.Flush has returned nil after Install, whatever the source had synced before the call is durable at
//     the receiver.
//   - The mirror never fails a change at the source. A stream ends at its first error, and only a new copy follows it.
//
// The package knows no transport and no roles. The caller authenticates and encrypts each batch, and decides which
// machine sends. Directories have no subdirectories. See journal/decisions/gateway-mirror.md.
package mirror
