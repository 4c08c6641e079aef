package cutlog

import (
	"sync/atomic"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// ArchiveWaitMessage describes the state that CheckArchiveWait reports.
const ArchiveWaitMessage = "outbox set 0 has restarted, and takes no write until one of its nodes can list the archive in backup_url"

// Gate tells Local whether the sequencer has verified its head since it started without a serving majority.
type Gate interface {
	// RequireHeadCheck returns an error while no request may be answered from head.
	RequireHeadCheck(head *outboxpb.Cut) error
	// RequireExtensibleHead returns an error while no cut may follow head.
	RequireExtensibleHead(head *outboxpb.Cut) error
	// IsAwaitingArchive reports whether the next cut waits for a listing of the archive that has failed so far.
	IsAwaitingArchive() bool
}

// Halts are the reasons for which a node refuses to extend or use the history. Each is nil unless it applies.
type Halts struct {
	// Own is set once a peer or the archive has shown this node that the history is incomplete. Set 0 never clears it.
	Own atomic.Pointer[apierror.Error]
	// Leader is set while the sequencer's leader, another node, reports the same.
	Leader atomic.Pointer[apierror.Error]
	// Set is set while a partition of this set lacks entries that the cuts cover.
	Set atomic.Pointer[apierror.Error]
}

// NewHeadCheckError returns the error of a request that waits for the Gate.
func NewHeadCheckError(headGeneration uint64) error {
	return apierror.New(apierror.OutboxUnavailable, "a majority of outbox set 0 has restarted, and waits for the coordinators to confirm "+
		"that the stores have nothing above generation %d, or for a listing of the archive in backup_url", headGeneration)
}

// checkArchiveWait omits the listing's error, which names the location. Only the status reveals that.
func checkArchiveWait(isAwaitingArchive bool) error {
	if !isAwaitingArchive {
		return nil
	}
	return apierror.New(apierror.OutboxUnavailable, "%s; genpin status shows each node's error", ArchiveWaitMessage)
}
