package localcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// PairLanes are the lanes that the chain file must list for the store of a Pair.
var PairLanes = []chainfile.FileLane{{ID: "a"}, {ID: "b"}}

// Pair is a store with two machines, each of which runs a gateway and a relay.
type Pair struct {
	Machines [2]*Machine
}

// Machine is one machine of a Pair.
type Machine struct {
	Gateway *Gateway
	Relay   *Node
	// TillAddress is where tills reach Relay.
	TillAddress string

	relayClient *client.Endpoint
	// The other machine reaches this one at these addresses.
	relayAddress, gatewayAddress string
	// proxies carry the traffic to relayAddress, gatewayAddress and TillAddress. It is empty for direct connections.
	proxies []*lanProxy
}

// AddPair gives the store of gateway a second machine, and both a relay. It takes gateway out of Gateways, so only
// Pair.Start starts it. Partitions need hasProxies.
func (c *Cluster) AddPair(gateway *Gateway, hasProxies bool) (*Pair, error) {
	standby, err := c.AddGateway(gateway.ID)
	if err != nil {
		return nil, err
	}
	standby.DataDirectory += "-b"
	standby.LogPath = filepath.Join(filepath.Dir(standby.LogPath), gateway.ID+"-b.log")
	c.Gateways = slices.DeleteFunc(slices.Clone(c.Gateways), func(other *Gateway) bool { return other.ID == gateway.ID })
	keyPath := filepath.Join(c.options.Directory, gateway.ID+"-relay.key")
	if err := os.WriteFile(keyPath, []byte(rand.Text()+rand.Text()), 0o600); err != nil {
		return nil, err
	}
	pair := &Pair{[2]*Machine{{Gateway: gateway}, {Gateway: standby}}}
	for index, machine := range pair.Machines {
		if err := c.addRelay(machine, PairLanes[index].ID, hasProxies); err != nil {
			return nil, err
		}
	}
	for index, machine := range pair.Machines {
		other := pair.Machines[1-index]
		machine.Gateway.ExtraArguments = append(machine.Gateway.ExtraArguments,
			"--peer", "http://"+other.gatewayAddress, "--takeover-timeout", "1s", "--key-file="+keyPath)
		machine.Relay.buildArguments = func() []string {
			arguments := []string{
				"relay", "--lane", PairLanes[index].ID, "--key-file", keyPath, "--listen", machine.Relay.HTTPAddress,
				"--peer", other.relayAddress, "--gateway", machine.Gateway.HTTPAddress, "--gateway", other.gatewayAddress,
				"--runtime-dir", machine.getRuntimeDirectory(),
			}
			if instant := machine.Gateway.manualClock.Load(); !instant.IsZero() {
				arguments = append(arguments, "--manual-clock", instant.Format(time.RFC3339))
			}
			return arguments
		}
	}
	return pair, nil
}

func (c *Cluster) addRelay(m *Machine, lane string, hasProxies bool) (err error) {
	m.Relay, err = c.newNode("stores", m.Gateway.ID+"-relay-"+lane)
	if err != nil {
		return err
	}
	m.Relay.BundleDirectory = m.Gateway.BundleDirectory
	m.relayClient = client.NewEndpoint(m.Relay.HTTPAddress, m.Gateway.AdminToken)
	m.relayAddress, m.gatewayAddress, m.TillAddress = m.Relay.HTTPAddress, m.Gateway.HTTPAddress, m.Relay.HTTPAddress
	c.closers = append(c.closers, m)
	if !hasProxies {
		return nil
	}
	for _, address := range []*string{&m.relayAddress, &m.gatewayAddress, &m.TillAddress} {
		proxyAddress, err := c.reserveAddress()
		if err != nil {
			return err
		}
		proxy := newLANProxy(proxyAddress, *address)
		*address, m.proxies, c.closers = proxyAddress, append(m.proxies, proxy), append(c.closers, proxy)
	}
	return nil
}

// Start starts whichever process is not running, and waits until the relay accepts transactions.
func (m *Machine) Start(ctx context.Context) error {
	for _, proxy := range m.proxies {
		if err := proxy.startListening(); err != nil {
			return err
		}
	}
	for _, node := range m.ListNodes() {
		if node.GetPID() != 0 {
			continue
		}
		if err := node.Start(); err != nil {
			return err
		}
	}
	return m.Relay.WaitUntilReady(ctx)
}

// ListNodes returns the machine's two processes.
func (m *Machine) ListNodes() []*Node { return []*Node{m.Relay, m.Gateway.Node} }

func (m *Machine) getRuntimeDirectory() string { return m.Relay.DataDirectory + ".run" }

// Kill kills both processes, whose ports then refuse connections. With isSilent it is a power loss: the relay's runtime
// directory is lost, and the ports of a Pair with proxies refuse nothing.
func (m *Machine) Kill(isSilent bool) {
	m.Relay.Kill()
	if isSilent {
		_ = os.RemoveAll(m.getRuntimeDirectory()) // It is in the cluster's own directory.
	}
	for _, proxy := range m.proxies {
		if !isSilent {
			proxy.stopListening()
		}
	}
	m.Gateway.Kill()
}

// Close kills both processes. Cluster.Close calls it.
func (m *Machine) Close() error {
	m.Kill(false)
	m.relayClient.Close()
	m.Gateway.Client.Close()
	return nil
}

// SetTillsPartitioned stalls or resumes the traffic to TillAddress.
func (m *Machine) SetTillsPartitioned(isPartitioned bool) { m.proxies[2].setStalled(isPartitioned) }

// GetRelayStatus returns the relay's status.
func (m *Machine) GetRelayStatus(ctx context.Context) (status client.RelayStatus, err error) {
	err = m.relayClient.Call(ctx, http.MethodGet, "/v1/status", nil, &status)
	return status, err
}

// SetRelayClock advances the relay's manual clock. A restart of either process resumes from instant.
func (m *Machine) SetRelayClock(ctx context.Context, instant time.Time) error {
	m.Gateway.manualClock.Store(&instant)
	return m.relayClient.Call(ctx, http.MethodPost, "/v1/clock", map[string]time.Time{"time": instant}, nil)
}

// Start starts both machines, and waits until the store has two copies and an active gateway.
func (p *Pair) Start(ctx context.Context) error {
	var group errgroup.Group
	for _, machine := range p.Machines {
		group.Go(func() error { return machine.Start(ctx) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return p.WaitUntilDelivered(ctx, time.Unix(0, 0))
}

// SetPartitioned stalls or resumes the traffic between the machines. Tills and aggregators still reach both.
func (p *Pair) SetPartitioned(isPartitioned bool) {
	for _, machine := range p.Machines {
		machine.proxies[0].setStalled(isPartitioned)
		machine.proxies[1].setStalled(isPartitioned)
	}
}

// WaitUntilReplicated waits until both relays and the active gateway report two copies.
func (p *Pair) WaitUntilReplicated(ctx context.Context) error {
	if err := p.WaitUntilMirrored(ctx); err != nil {
		return err
	}
	return p.WaitUntilDelivered(ctx, time.Time{})
}

// WaitUntilMirrored waits until the standby gateway has a current copy.
func (p *Pair) WaitUntilMirrored(ctx context.Context) error {
	return WaitUntil(ctx, func() error {
		active, err := p.FindActive(ctx)
		var state struct{ Mirrored bool }
		if err == nil {
			err = active.Gateway.Client.Call(ctx, http.MethodGet, "/v1/role", nil, &state)
		}
		if err == nil && !state.Mirrored {
			return fmt.Errorf("the standby of %s has no current copy", active.Gateway.ID)
		}
		return err
	})
}

// WaitUntilDelivered waits until both relays report two copies, and a gateway has both lanes up to the minute of
// instant.
func (p *Pair) WaitUntilDelivered(ctx context.Context, instant time.Time) error {
	return WaitUntil(ctx, func() error {
		for _, machine := range p.Machines {
			status, err := machine.GetRelayStatus(ctx)
			if err != nil || status.CopyCount != 2 || status.DeliveredThrough.Before(instant.Truncate(time.Minute)) {
				return errors.Join(fmt.Errorf("%s has the status %+v", machine.Relay.ID, status), err)
			}
		}
		return nil
	})
}

// FindActive waits until exactly one gateway is ready, and returns its machine.
func (p *Pair) FindActive(ctx context.Context) (active *Machine, err error) {
	err = WaitUntil(ctx, func() error {
		var failures []error
		for _, machine := range p.Machines {
			if err := machine.Gateway.Client.Call(ctx, http.MethodGet, "/readyz", nil, nil); err != nil {
				failures = append(failures, err)
			} else {
				active = machine
			}
		}
		if len(failures) != 1 {
			return fmt.Errorf("%d gateways are active, expected 1: %v", len(p.Machines)-len(failures), failures)
		}
		return nil
	})
	return active, err
}

// SetClock advances the manual clocks, those of the relays first, so that the releases which fall due have every lane.
// It returns the machine of the active gateway.
func (p *Pair) SetClock(ctx context.Context, instant time.Time) (*Machine, error) {
	for _, machine := range p.Machines {
		if err := machine.SetRelayClock(ctx, instant); err != nil {
			return nil, err
		}
	}
	if err := p.WaitUntilDelivered(ctx, instant); err != nil {
		return nil, err
	}
	for _, machine := range p.Machines {
		err := WaitUntil(ctx, func() error { // The gateway may be starting, or taking over.
			_, err := machine.Gateway.SetClock(ctx, instant)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return p.FindActive(ctx)
}
