package control

// InstallValue installs a value that is already committed, or that the holder of the root key imposes. It needs no
// quorum, and does nothing unless value has a later Version.
func (n *Node[V]) InstallValue(value V) error {
	return n.installRecord(BuildFirstRecord(value), value)
}

// learnRecords installs each later record that a peer has installed, if this node holds its value.
func (n *Node[V]) learnRecords() {
	for _, p := range n.peers {
		if value, isHeld := n.findValue(p.report.Record.Version); isHeld {
			_ = n.installRecord(p.report.Record, value) // The next Advance tries again.
		}
	}
}

func (n *Node[V]) findValue(version Version) (V, bool) {
	var none V
	for _, value := range [...]V{n.value, n.proposed, n.received} {
		if value != none && value.GetVersion() == version {
			return value, true
		}
	}
	return none, false
}

// installRecord makes a later record durable, and switches to it.
//
// Invariant K5: a node installs only a descendant of its value, whatever the other nodes have lost. So no code changes
// its meaning and no revocation ends on a running node, and a fork stays until a value descends from both branches.
func (n *Node[V]) installRecord(record Record, value V) error {
	if record.Version.Compare(n.state.Record.Version) > 0 {
		if err := n.value.CheckSuccessor(value); err != nil {
			return err
		}
		if err := n.Host.SaveValue(value); err != nil {
			return err
		}
		n.setRecord(BuildFirstRecord(value), value)
	}
	if record.Compare(n.state.Record) > 0 {
		var none V
		if err := n.Host.SaveState(n.buildState(record, Vote{}), none); err != nil {
			return err
		}
		n.setRecord(record, value)
	}
	return nil
}

// setRecord starts the instance that chooses the successor of record.
func (n *Node[V]) setRecord(record Record, value V) {
	var none V
	n.value, n.state, n.proposed, n.round = value, n.buildState(record, Vote{}), none, round{}
	n.isRecordRecovered = false
	n.postponeMaintenance(0)
	n.loadPeers()
	for _, r := range n.requests {
		r.isCommitted = r.isCommitted || r.isChange() && r.value.GetVersion() == record.Version
	}
}
