package coordinator

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// retainedRequestCount is how many changes a retry may follow, and still be recognized. A later one gets STALE_REQUEST.
const retainedRequestCount = 256

// checkCondition decides on a request for a state with version, whose latest changes had requestIDs. condition may be nil.
func checkCondition(condition *genpinv1.ChangeCondition, version uint64, requestIDs []uint64) (isDuplicate bool, err error) {
	switch {
	case slices.Contains(requestIDs, condition.GetRequestId()):
		return true, nil
	case condition != nil && condition.ExpectedVersion != version:
		return false, apierror.New(apierror.StaleRequest, "condition.expected_version is %d, but the version is %d", condition.ExpectedVersion, version)
	}
	return false, nil
}

// appendRequestID returns a copy of the latest requestIDs, followed by that of condition if it has one.
func appendRequestID(requestIDs []uint64, condition *genpinv1.ChangeCondition) []uint64 {
	if condition.GetRequestId() == 0 {
		return requestIDs
	}
	return append(slices.Clone(requestIDs[max(len(requestIDs)+1-retainedRequestCount, 0):]), condition.RequestId)
}
