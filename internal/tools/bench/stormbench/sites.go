package stormbench

import (
	"errors"
	"fmt"
	"net"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/shaper"
)

// siteCount is the number of sites under LocalOptions.SiteRoundTrips. The aggregators take them in turn.
const siteCount = 3

// peerLink carries all connections between two aggregators.
type peerLink struct {
	shaper.Link
	// isFaulty means that the fault hits exactly one of its ends.
	isFaulty bool
}

func (o *LocalOptions) hasSites() bool { return len(o.SiteRoundTrips) > 0 }

// listAggregators returns the chain file's aggregators, without addresses.
func (o *LocalOptions) listAggregators() []chainfile.FileAggregator {
	aggregators := make([]chainfile.FileAggregator, o.Aggregators)
	if o.Fault == FaultReplace {
		aggregators = append(aggregators, chainfile.FileAggregator{Spare: true})
	}
	for index := range aggregators {
		aggregators[index].ID = workload.FormatAggregatorID(index)
		if o.hasSites() {
			aggregators[index].Zone = fmt.Sprintf("site-%d", index%siteCount)
		}
	}
	return aggregators
}

// startPeerLinks puts a proxy between each two aggregators whose link has a delay, or gets one from the fault.
func (l *Local) startPeerLinks() error {
	_, isLinkFault := linkFaults[l.report.Fault]
	for secondIndex, second := range l.cluster.Aggregators {
		for firstIndex, first := range l.cluster.Aggregators[:secondIndex] {
			link := &peerLink{isFaulty: l.report.isFaulty(firstIndex) != l.report.isFaulty(secondIndex)}
			firstSite, secondSite := firstIndex%siteCount, secondIndex%siteCount
			if l.report.hasSites() && firstSite != secondSite {
				link.RoundTrip = l.report.SiteRoundTrips[firstSite+secondSite-1]
			}
			if link.RoundTrip == 0 && (!isLinkFault || !link.isFaulty) {
				continue
			}
			l.peerLinks = append(l.peerLinks, link)
			if err := errors.Join(l.startProxy(link, first, second), l.startProxy(link, second, first)); err != nil {
				return err
			}
		}
	}
	return nil
}

// startProxy makes source dial target over link.
func (l *Local) startProxy(link *peerLink, source, target *localcluster.Aggregator) error {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return err
	}
	l.reservations = append(l.reservations, listener)
	source.ExtraArguments = append(source.ExtraArguments, "--aggregator-address", target.ID+"="+listener.Addr().String())
	go link.ServeProxy(listener, target.SyncAddress)
	return nil
}
