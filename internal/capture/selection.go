package capture

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"
)

// errSelectionRevoked ends an attempt, so that the next one selects among the primaries again.
var errSelectionRevoked = errors.New("leaving the server")

// writeStatistics is what a server's statistics say of the mapped tables. Recovery changes none of it.
type writeStatistics struct {
	// writeCount is the number of written rows, also those of aborted transactions.
	writeCount int64
	// commitMarker changes with a committed write and with ANALYZE, but not with an aborted write.
	commitMarker int64
}

// serverActivity is the state of a primary at one time.
type serverActivity struct {
	*source
	writeStatistics
	// isUnread is true if the server has not answered, so that only source is set.
	isUnread bool
	// replayPosition is the end of the recovery in this run of the server, or 0.
	replayPosition pglogrepl.LSN
}

// provisionalSelection is the state of a selected server until every listed server has answered, and no other may be
// the application's primary. Where settings and timelines do not identify that one, writes to the mapped tables do.
type provisionalSelection struct {
	serverStart int64
	// statistics has the latest value of each server, by its serverStart.
	statistics map[int64]writeStatistics
	// isPreferred is true if capture stays with the server beside another primary that has no writes.
	isPreferred bool
	// refusal is nil while capture may use the server.
	refusal error
	// isRefusalTemporary is true if refusal ends as soon as no other primary is reachable.
	isRefusalTemporary bool
}

// newProvisionalSelection refuses selected unless it can be the server of saved, or a standby that has taken over from that.
func newProvisionalSelection(selected serverActivity, saved checkpoint) *provisionalSelection {
	p := &provisionalSelection{serverStart: selected.serverStart, statistics: map[int64]writeStatistics{selected.serverStart: selected.writeStatistics}}
	isPromoted := saved.timeline != 0 && selected.timeline > saved.timeline
	var cause string
	switch {
	case saved.Database.SystemID != 0 && selected.database.SystemID != saved.Database.SystemID:
		cause = "has another system identifier than the saved one"
	case selected.timeline < saved.timeline:
		cause = fmt.Sprintf("is on timeline %d, before the saved timeline %d", selected.timeline, saved.timeline)
	case selected.writability == readOnlyServer && isPromoted:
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
	if !current.isUnread && p.recordStatistics(current) {
		p.isPreferred, p.refusal = true, nil
	}
	isFenced := current.writability == readOnlyServer
	others = slices.DeleteFunc(slices.Clone(others), func(other serverActivity) bool { return other.writability == readOnlyServer && !isFenced })
	if len(others) == 0 && haveAllAnswered {
		return true, nil
	}
	if len(others) == 0 && p.isRefusalTemporary {
		p.refusal = nil
	}
	for _, other := range others {
		isRevoked := p.recordStatistics(other) || isFenced && other.writability != readOnlyServer
		if isRevoked || !p.isPreferred && !current.isUnread {
			// As in connectOnlyPrimary, only a server that is known to be writable is taken when it remains alone.
			p.isRefusalTemporary = !isRevoked && current.writability == writableServer && (p.refusal == nil || p.isRefusalTemporary)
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

// recordStatistics reports whether the server has committed a write since the previous call.
func (p *provisionalSelection) recordStatistics(activity serverActivity) bool {
	previous, isKnown := p.statistics[activity.serverStart]
	p.statistics[activity.serverStart] = activity.writeStatistics
	return isKnown && activity.writeCount > previous.writeCount && activity.commitMarker != previous.commitMarker
}
