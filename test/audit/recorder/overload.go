package recorder

import (
	"context"
	"sync"
	"time"

	"github.com/bilmora/genpin/test/audit/history"
)

const (
	// burstReadCount is several times the number of reads that a gateway executes at once.
	burstReadCount   = 4000
	burstClientCount = 2
	probeClientCount = 4
	// probeTimeout is the Go client's default.
	probeTimeout = 5 * time.Second
)

// runReadBursts overloads a gateway about every intervalCount intervals. It takes the results of some bursts late.
func (c *client) runReadBursts(load context.Context, intervalCount float64) {
	for c.pause(load, intervalCount) {
		r := &reader{client: c, mode: c.random.IntN(readModeCount)}
		r.readStream(burstReadCount, pickElement(c.random, []time.Duration{0, 0, time.Second}))
	}
}

// RunProbes reads through the Go client, beside a writer and clients that overload the gateways, until injectFaults
// returns. The cluster must be healthy except for one node at a time, because the checker rejects every failed probe.
func (r *Recorder) RunProbes(ctx context.Context, injectFaults func() error) error {
	load, stopLoad := context.WithCancel(ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopLoad()
	clients.Go(func() { r.newClient().runOneOffAppends(load) })
	for range burstClientCount {
		clients.Go(func() { r.newClient().runReadBursts(load, 5) })
	}
	for range probeClientCount {
		c := r.newClient()
		clients.Go(func() {
			for c.pause(load, 1) {
				c.sendReadProbe(ctx)
			}
		})
	}
	return injectFaults()
}

func (c *client) sendReadProbe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request := c.drawQueries(c.getSharedSpace())
	sent := c.writer.GetTime()
	response, err := c.goClient.GetContext(ctx, request)
	c.writer.WriteCall(history.Probe, goClientName, sent, request, response, convertError(err))
}
