package capture

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"
)

// errSelectionRevoked ends an attempt, so that the next one selects among the primaries again.
var errSelectionRevoked = errors.New("leaving the server")

// serverActivity is the state of a primary at one time.
type serverActivity struct {
	*source
	// writeCount is the number of rows of the mapped tables that the server's statistics count as written. Recovery adds none.
	writeCount int64
	// replayPosition is the end of the recovery in this run of the server, or 0.
	replayPosition pglogrepl.LSN
}

// provisionalSelection is the state of a selected server until every listed server has answered, and no other may be
// the application's primary. Where settings and timelines do not identify that one, writes to the mapped tables do.
type provisionalSelection struct {
	serverStart int64
	// writeCounts has the latest writeCount of each server, by its serverStart.
	writeCounts map[int64]int64
	// isPreferred is true if capture stays with the server beside another primary that has no writes.
	isPreferred bool
	// refusal is nil while capture may use the server.
	refusal error
}

// newProvisionalSelection refuses selected unless it can be the server of saved, or a standby that has taken over from that.
func newProvisionalSelection(selected serverActivity, saved checkpoint) *provisionalSelection {
	p := &provisionalSelection{serverStart: selected.serverStart, writeCounts: map[int64]int64{selected.serverStart: selected.writeCount}}
	isPromoted := saved.timeline != 0 && selected.timeline > saved.timeline
	var cause string
	switch {
	case saved.Database.SystemID != 0 && selected.database.SystemID != saved.Database.SystemID:
		cause = "has another system identifier than the saved one"
	case selected.timeline < saved.timeline:
		cause = fmt.Sprintf("is on timeline %d, before the saved timeline %d", selected.timeline, saved.timeline)
	case selected.writability == readOnlyServer && (isPromoted || selected.config.checkWritable == nil):
		// Without checkWritable, connectSource has not skipped a fenced address of a host name.
		cause = "is read-only"
	default:
		p.isPreferred = !isPromoted || selected.writeCount > 0 || selected.replayPosition >= saved.History.EndPosition
		return p
	}
	p.refusal = fmt.Errorf("%w: the server %s %s, and another listed server may be the application's primary; capture continues when a mapped table "+
		"is written on this server, or when all others are standbys or fenced; or list only this server in the connection string",
		errTransient, selected.config.checkedAddress, cause)
	return p
}

// update returns an error if capture must not use the selected server, whose state is current. others are the other
// reachable primaries, and haveAllAnswered is false if there may be more. isFinal is true if no further update is needed.
func (p *provisionalSelection) update(current serverActivity, others []serverActivity, haveAllAnswered bool) (isFinal bool, err error) {
	if p.recordWriteCount(current) {
		p.isPreferred, p.refusal = true, nil
	}
	isFenced := current.writability == readOnlyServer
	others = slices.DeleteFunc(slices.Clone(others), func(other serverActivity) bool { return other.writability == readOnlyServer && !isFenced })
	if len(others) == 0 && haveAllAnswered {
		return true, nil
	}
	for _, other := range others {
		isRevoked := p.recordWriteCount(other) || isFenced && other.writability != readOnlyServer
		if isRevoked || !p.isPreferred {
			p.refusal = fmt.Errorf("%w: several servers are primaries, and the application may write to %s instead of %s; capture continues when "+
				"a mapped table is written only on the latter, or when all others are standbys or fenced; or list only the application's primary in the connection string",
				errTransient, other.describeServer(), current.describeServer())
		}
		if isRevoked {
			p.isPreferred = false
			return false, fmt.Errorf("%w: %w", errSelectionRevoked, p.refusal)
		}
	}
	return false, p.refusal
}

// recordWriteCount reports whether the server's writeCount has increased since the previous call.
func (p *provisionalSelection) recordWriteCount(activity serverActivity) bool {
	previousCount, isKnown := p.writeCounts[activity.serverStart]
	p.writeCounts[activity.serverStart] = activity.writeCount
	return isKnown && activity.writeCount > previousCount
}
