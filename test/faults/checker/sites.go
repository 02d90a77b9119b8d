package checker

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/shaper"
)

var siteNames = []string{"east", "central", "west"}

// siteRoundTrips is indexed by the sum of two different indexes of siteNames.
var siteRoundTrips = []time.Duration{1: 30 * time.Millisecond, 2: 50 * time.Millisecond, 3: 70 * time.Millisecond}

const localRoundTrip = 200 * time.Microsecond

func listAggregators(count int, hasSites bool) []chainfile.FileAggregator {
	aggregators := make([]chainfile.FileAggregator, count)
	for index := range aggregators {
		aggregators[index].ID = fmt.Sprintf("agg-%d", index)
		if hasSites {
			aggregators[index].Zone = siteNames[index%len(siteNames)]
		}
	}
	return aggregators
}

// pickJoiningZone keeps an aggregator in each site. It returns "" in a run without sites.
func (r *localRun) pickJoiningZone() string { return r.zones[cmp.Or(r.departing, r.members[0]).ID] }

// addPeerLinks gives a new aggregator its round trip to each member.
func (r *localRun) addPeerLinks(id string) {
	if !r.options.HasSites && !r.options.HasSlowNodes {
		return
	}
	for _, entry := range r.cluster.Chain.Aggregators {
		r.zones[entry.ID] = entry.Zone
	}
	for _, member := range r.members {
		shaped := &shaper.Link{Shape: shaper.Shape{RoundTrip: localRoundTrip}}
		if zone, otherZone := r.zones[id], r.zones[member.ID]; zone != otherZone {
			shaped.RoundTrip = siteRoundTrips[slices.Index(siteNames, zone)+slices.Index(siteNames, otherZone)]
		}
		r.network.shapers.Store(link{id, member.ID}, shaped)
		r.network.shapers.Store(link{member.ID, id}, shaped)
	}
}

// shapeConnection returns connection with the delays of its link, if that has any.
func (n *network) shapeConnection(connection net.Conn, direction link) net.Conn {
	if shaped, exists := n.shapers.Load(direction); exists {
		return shaped.(*shaper.Link).WrapConnection(connection)
	}
	return connection
}

// slowLinks adds a round trip and a bandwidth limit to those of links that join two aggregators.
func (n *network) slowLinks(links []link, extra shaper.Shape) (restore func()) {
	for _, direction := range links {
		if value, exists := n.shapers.Load(direction); exists {
			shaped := value.(*shaper.Link)
			shaped.SetShape(shaper.Shape{RoundTrip: shaped.RoundTrip + extra.RoundTrip, BitsPerSecond: extra.BitsPerSecond})
		}
	}
	return func() { n.slowLinks(links, shaper.Shape{}) }
}

// runSlowNodeFaults requires progress while one aggregator is slow in each way, and then overlaps a round of faults.
func (r *localRun) runSlowNodeFaults(ctx context.Context) error {
	for index := range 3 {
		if err := waitUntilReady(ctx, r.members...); err != nil {
			return err
		}
		slowNode := r.pickMember()
		var roundErr error
		err := r.runFault(r.listSlowFaults(slowNode)[index], func() {
			sleepFor(ctx, longFaultDuration)
			r.requireProgress(ctx, slowNode.ID)
			roundErr = r.runRound(ctx)
		})
		if err := cmp.Or(err, roundErr); err != nil {
			return err
		}
	}
	return nil
}

func (r *localRun) listSlowFaults(node *localcluster.Aggregator) []fault {
	buildShapeFault := func(kind string, extra shaper.Shape) fault {
		slowLinks := func(links []link) func() { return r.network.slowLinks(links, extra) }
		return buildLinkFault(kind, slowLinks, r.listLinksFrom(node.ID))
	}
	return []fault{
		{"aggregator_throttle", node.ID, func(wait func()) error {
			defer node.Throttle()()
			wait()
			return nil
		}},
		buildShapeFault("peer_link_delay", shaper.Shape{RoundTrip: 400 * time.Millisecond}),
		buildShapeFault("peer_link_narrow", shaper.Shape{BitsPerSecond: 2_000_000}),
	}
}
