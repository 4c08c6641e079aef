package simulation_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/test/simulation"
)

// injectDefinitionFault begins a fault of one node, or of a whole role, and returns the function that ends it.
func (s *searchTest) injectDefinitionFault() (end func()) {
	names := s.ListNodes([]string{"document", "document", "document", "outbox", "coordinator"}[s.random.IntN(5)])
	name := names[s.random.IntN(len(names))]
	switch kind := s.random.IntN(6); {
	case kind == 0:
		s.Pause(name)
		return func() { s.Resume(name) }
	case kind == 1:
		s.Isolate(name)
		return s.Heal
	case kind == 2:
		// The host keeps its role as the controller, and cannot write.
		s.Cut(s.ListNodes("document")[:1], s.ListNodes("outbox"))
		return s.Heal
	case kind == 3:
		s.CutPower(names...)
		return func() { s.Start(names...) }
	case kind == 4 && slices.Contains(s.ListNodes("document"), name):
		s.Kill(name)
		s.EraseDisks(name)
	default:
		s.Kill(name)
	}
	return func() { s.Start(name) }
}

// TestDefinitionsChangeUnderRandomFaults begins each fault at a random step of the controller, which adds, recalibrates,
// replaces and removes definitions meanwhile. scripts/simulate -s runs it with any seed.
func TestDefinitionsChangeUnderRandomFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("the test simulates a cluster under load")
	}
	for index, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk} {
		t.Run(string(engine), func(t *testing.T) {
			runSearchTest(t, uint64(index+1), engine, func(s *searchTest) {
				s.random = rand.New(rand.NewPCG(s.Platform.Seed, 0))
				s.checkSearchesDuring(false, func() {
					s.addDocuments(1000)
					for _, recall := range []float64{0.5, 0.6, 1, 0.5, 0.7, 1, 0.6, 0.5} {
						s.WaitForOutput(fmt.Sprint("schema set-recall ", recall), "", fmt.Sprint("recall ", recall))
						s.addDocuments(s.documentCount / 5)
						time.Sleep(time.Duration(s.random.IntN(2500)) * time.Millisecond)
						end := s.injectDefinitionFault()
						time.Sleep(time.Duration(s.random.IntN(3000)) * time.Millisecond)
						end()
						s.WaitUntilServing("all")
					}
					s.waitForCalibration(0.5)
					s.WaitForOutput("status", "", "vector (default)  0.5")
				})
				activationCount := 0
				for _, name := range s.ListNodes("document") {
					activationCount += strings.Count(s.ReadLog(name), "activating an index definition")
				}
				require.Positive(s.T, activationCount)
			})
		})
	}
}

// waitForCalibration waits until the controller has nothing left to do for targetRecall.
func (s *searchTest) waitForCalibration(targetRecall float64) {
	s.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
		status, err := s.Client.GetStatus(ctx)
		if slices.ContainsFunc(status.GetIndexes(), func(index *genpinv1.IndexStatus) bool {
			return index.Entry.Calibration.GetTargetRecall() == targetRecall && index.Activity == "" && len(index.BuildingHosts) == 0
		}) {
			return nil
		}
		return fmt.Errorf("the indexes are %v: %w", status.GetIndexes(), err)
	})
}

func TestReplacedDocumentsAreMeasuredAtOnce(t *testing.T) {
	runSearchTest(t, 1, cluster.EngineMemory, func(s *searchTest) {
		s.addDocuments(2000)
		first := s.waitForDefinition()
		// The same ids get new vectors, so the number of documents stays.
		s.documentCount = 0
		s.addDocuments(2000)
		startTime := time.Now()
		for s.waitForDefinition() == first {
			require.Less(s.T, time.Since(startTime), definition.MinCalibrationInterval/3)
			time.Sleep(100 * time.Millisecond)
		}
	})
}
