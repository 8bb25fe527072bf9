package volepool

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	voles, madeVOLEs            [sourceCount]prometheus.Counter
	setups, waits, helperFaults prometheus.Counter
}

// Supply describes where a member's next VOLEs come from.
type Supply struct {
	// NeedsOT means that the helpers are unavailable for some peer, so the reserve or OT serves.
	NeedsOT bool
	// ReserveRatio is the fill of the emptiest reserve with a reachable peer, from 0 to 1. It is 1 in a group without ECDSA keys.
	ReserveRatio float64
}

// GetSupply returns the current Supply.
func (p *Pool) GetSupply() Supply {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.requiredGeneration == 0 {
		return Supply{ReserveRatio: 1}
	}
	supply := Supply{NeedsOT: p.getPeers().Filter(p.needsOTLocked) != 0, ReserveRatio: 1}
	for peer := range cmp.Or(p.getPeers()&^p.unreachable, p.getPeers()).All() {
		targetSize := p.getReserveTargetLocked(peer)
		if size := p.links[peer].received.sumSizes(time.Time{}); !p.links[peer].isEstablished {
			supply.ReserveRatio = 0
		} else if size < targetSize*7/8 { // Sessions use the reserve a batch at a time.
			supply.ReserveRatio = min(supply.ReserveRatio, float64(size)/float64(targetSize))
		}
	}
	return supply
}

func (p *Pool) registerMetrics() {
	const prefix = "dilmun_signing_ecdsa_"
	factory := promauto.With(p.host.Registerer)
	addCounter := func(name, help string, labels prometheus.Labels) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help, ConstLabels: labels})
	}
	for source, label := range [sourceCount]string{sourceHelpers: "helpers", sourceOT: "ot"} {
		p.metrics.voles[source] = addCounter("voles", "VOLEs that this member's sessions have used as the receiver, by source.", prometheus.Labels{"source": label})
		p.metrics.madeVOLEs[source] = addCounter("voles_made", "VOLEs that this member has stored as the receiver, by source.", prometheus.Labels{"source": label})
	}
	p.metrics.setups = addCounter("setups", "OT setups that this member has completed as the receiver.", nil)
	p.metrics.waits = addCounter("waits", "ECDSA sessions that waited for a VOLE.", nil)
	p.metrics.helperFaults = addCounter("helper_faults", "Failed checks on VOLEs from helpers. Each makes the group use OT for 10 minutes.", nil)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "reserve_ratio", Help: "Fill of this member's emptiest reserve of VOLEs with a reachable peer, from 0 to 1."},
		func() float64 { return p.GetSupply().ReserveRatio })
}
