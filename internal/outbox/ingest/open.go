package ingest

import (
	"cmp"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// CheckOpen checks what does not depend on the stream's state.
func CheckOpen(request *genpinv1.OpenStreamRequest) error {
	const hint = "it needs follows_source"
	switch err := CheckName("stream", request.Stream); {
	case err != nil:
		return err
	case request.FollowsSource && request.IsTemporary:
		return apierror.NewInvalidField("is_temporary", true, "a stream that follows a source is permanent")
	case !request.FollowsSource && request.MaxSourceLag != nil:
		return apierror.NewInvalidField("max_source_lag", request.MaxSourceLag.AsDuration(), hint)
	case !request.FollowsSource && request.WriteSet != nil:
		return apierror.NewInvalidField("write_set", sourcelag.FormatWriteSet(request.WriteSet), hint)
	}
	return cmp.Or(sourcelag.CheckMaxLag(sourcelag.GetMaxLag(request.MaxSourceLag)),
		checkNames("write_set.feature_groups", request.WriteSet.GetFeatureGroups()),
		checkNames("write_set.unique_keys", request.WriteSet.GetUniqueKeys()),
		checkNames("write_set.edge_types", request.WriteSet.GetEdgeTypes()))
}

func checkNames(field string, names []string) error {
	for _, name := range names {
		if err := CheckName(field, name); err != nil {
			return err
		}
	}
	return nil
}
