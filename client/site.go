package client

import (
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A site whose round trip exceeds the shortest by less than nearDistance counts as equally near.
	nearDistance = time.Millisecond
	// unknownDistance is that of a server that has not answered, in a cluster with sites.
	unknownDistance = 100 * time.Millisecond
	// A server's round trip is measured by surveySampleCount calls. The pause between two surveys doubles.
	surveySampleCount = 3
	minSurveyInterval = time.Second
	maxSurveyInterval = 30 * time.Second
	// maxSurveyWait bounds how long the first blocking call waits for the nearest server to answer.
	maxSurveyWait = 100 * time.Millisecond
)

// location is what a server has told of its site, and the shortest round trip of a call to it. Queues only lengthen a
// round trip, so a busy site does not seem to move away.
type location struct {
	site      string
	roundTrip time.Duration
}

// computeDistances returns by how much the round trip to each server's site exceeds that to the nearest site. A nil
// location is unknown. The servers of a site have one distance, and that is 0 for a server without a site.
func computeDistances(locations []*location) []time.Duration {
	roundTripsBySite := map[string]time.Duration{}
	shortest := time.Duration(math.MaxInt64)
	for _, known := range locations {
		if known == nil || known.site == "" {
			continue
		}
		if other, exists := roundTripsBySite[known.site]; !exists || known.roundTrip < other {
			roundTripsBySite[known.site] = known.roundTrip
		}
		shortest = min(shortest, known.roundTrip)
	}
	distances := make([]time.Duration, len(locations))
	for index, known := range locations {
		switch {
		case len(roundTripsBySite) == 0:
		case known == nil:
			distances[index] = unknownDistance
		case known.site != "" && roundTripsBySite[known.site]-shortest >= nearDistance:
			distances[index] = roundTripsBySite[known.site] - shortest
		}
	}
	return distances
}

// listDistances returns computeDistances of endpoints.
func listDistances(endpoints []*endpoint) []time.Duration {
	locations := make([]*location, len(endpoints))
	for index, e := range endpoints {
		locations[index] = e.location.Load()
	}
	return computeDistances(locations)
}

// startSurvey begins to locate the endpoints that are not being located yet. A single endpoint leaves no choice.
func (p *endpointPool) startSurvey() {
	if p.startDiscovery != nil {
		p.startDiscovery()
	}
	endpoints := p.listEndpoints()
	if len(endpoints) == 1 {
		p.endSurveyWait()
		return
	}
	for _, e := range endpoints {
		if !e.isSurveyed.Load() && e.isSurveyed.CompareAndSwap(false, true) {
			go p.surveyEndpoint(e)
		}
	}
}

// awaitSurvey lets a client's first call wait for the first answer of the survey, which comes from the nearest site.
func (p *endpointPool) awaitSurvey(ctx context.Context) {
	p.startSurvey()
	if p.surveyWait.Err() != nil {
		return
	}
	select {
	case <-p.surveyWait.Done():
	case <-time.After(maxSurveyWait):
		p.endSurveyWait()
	case <-ctx.Done():
	}
}

// surveyEndpoint keeps the location of e current, until e proves to have no site or leaves its pool.
func (p *endpointPool) surveyEndpoint(e *endpoint) {
	defer e.isSurveyed.Store(false)
	for interval := minSurveyInterval; !e.isRemoved.Load(); interval = min(2*interval, maxSurveyInterval) {
		for range surveySampleCount {
			if !e.measureLocation() {
				break
			}
			if p.onLocation != nil {
				p.onLocation()
			}
			p.endSurveyWait()
			if e.location.Load().site == "" {
				<-e.lifetime.Done()
				return
			}
		}
		if wait.Sleep(e.lifetime, interval) != nil {
			return
		}
	}
}

// measureLocation makes one call, and reports whether the server has answered it.
func (e *endpoint) measureLocation() bool {
	ctx, cancel := context.WithTimeout(e.lifetime, maxProbeTimeout)
	defer cancel()
	startTime := time.Now()
	response, err := callGetEndpoints(ctx, e.connection)
	if err != nil && status.Code(err) != codes.Unimplemented {
		return false
	}
	measured := &location{site: response.GetSite(), roundTrip: time.Since(startTime)}
	if previous := e.location.Load(); previous != nil && previous.site == measured.site {
		measured.roundTrip = min(measured.roundTrip, previous.roundTrip)
	}
	e.location.Store(measured)
	return true
}

// pickNearestEndpoint returns the endpoint for the first attempt of a call: in turn, those of the nearest site that has
// one which is neither avoided nor demoted.
func (p *endpointPool) pickNearestEndpoint() *endpoint {
	endpoints := p.listEndpoints()
	distances := listDistances(endpoints)
	for index, e := range endpoints {
		if e.isAvoided.Load() || e.refusalTime.GetAge() < demotionDuration {
			distances[index] = never
		}
	}
	shortest := slices.Min(distances)
	if shortest == never {
		return p.pickNextEndpoint(nil)
	}
	var nearest []*endpoint
	for index, e := range endpoints {
		if distances[index] == shortest {
			nearest = append(nearest, e)
		}
	}
	return nearest[p.counter.Add(1)%uint32(len(nearest))]
}
