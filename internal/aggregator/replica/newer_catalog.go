package replica

// ExpectsCatalog reports whether a peer has shown a newer catalog, which it is about to send.
func (n *Node) ExpectsCatalog() bool { return n.isOutdated() }
