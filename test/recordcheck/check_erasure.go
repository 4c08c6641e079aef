package main

import (
	"encoding/json"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/wrapperspb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	checkErased   = "P12 no file has an entity that status reports as erased"
	checkDeadline = "P12 after erasure_deadline no file has the entity, or status names a holder"
)

// checkFileScans compares each scan with the earlier erasures. The disks of removed nodes are outside the promise.
func (c *checker) checkFileScans(recorded *history.History) {
	erasures := map[string]sighting{}
	for _, call := range recorded.Calls {
		if call.Method == eraseEntities && call.Error == nil {
			secret := decodeMessage(call.Request, &genpinv1.EraseRequest{}).EntityIds[0]
			erasures[secret] = sighting{call.Received, decodeMessage(call.Response, &genpinv1.AppendResponse{}).Generation}
			c.coverage["entities that Erase has erased"]++
		}
		if call.Method != scanFiles {
			continue
		}
		status := decodeMessage(call.Request, &genpinv1.ErasureStatus{})
		var pathsBySecret map[string][]string
		if err := json.Unmarshal(decodeMessage(call.Response, &wrapperspb.BytesValue{}).Value, &pathsBySecret); err != nil {
			panic(err) // The recorder has encoded it.
		}
		c.coverage["scans of all files"]++
		isRemoved := func(path string) bool {
			return slices.ContainsFunc(recorded.Faults, func(fault *history.Fault) bool {
				return fault.Kind == memberRemoval && fault.Time < call.Received && strings.Contains(path, "/"+fault.Target+"/")
			})
		}
		for secret, erasure := range erasures {
			paths := slices.DeleteFunc(pathsBySecret[secret], isRemoved)
			if erasure.generation <= status.ErasedGeneration {
				c.require(checkErased, len(paths) == 0, "at %v, %s of generation %d is in %q, and the status is {%v}",
					call.Sent, secret, erasure.generation, paths, status)
			}
			if call.Sent-erasure.time > erasureDeadline {
				c.require(checkDeadline, len(paths) == 0 || len(status.Holders) > 0,
					"at %v, %s, which was erased at %v, is in %q, and the status is {%v}", call.Sent, secret, erasure.time, paths, status)
				if len(paths) > 0 {
					c.coverage["entities that a scan found after the deadline"]++
				}
			}
		}
	}
}
