package document

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/keyword"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/vector"
	"github.com/bilmora/genpin/internal/wait"
)

// manifestVersion is one version of a Store's manifest row (see package definition). It is immutable once a search can
// reach it.
type manifestVersion struct {
	store      *Store
	key        []byte
	generation uint64
	manifest   *genpinv1.IndexManifest
	// builds has the definitions of the manifest's entries, except those of vectors that no readable generation has.
	builds map[uint64]*definitionBuild
}

// decodeManifestVersion returns nil for a row of the index key that is not the manifest.
func (s *Store) decodeManifestVersion(generation uint64, put *mvcc.Mutation) (*manifestVersion, error) {
	if string(put.Subkey) != definition.ManifestSubkey {
		return nil, nil
	}
	version := &manifestVersion{store: s, key: bytes.Clone(put.Key), generation: generation, manifest: &genpinv1.IndexManifest{}}
	if err := version.manifest.UnmarshalVT(put.Value); err != nil {
		return nil, fmt.Errorf("document: the index manifest of generation %d: %w", generation, err)
	}
	return version, nil
}

// applyIndexRow is Apply for a row of the index key.
func (s *Store) applyIndexRow(generation uint64, mutation mvcc.Mutation) (bool, error) {
	version, err := s.decodeManifestVersion(generation, &mutation)
	if err != nil {
		return false, err
	}
	applied, err := s.Engine.Apply(generation, mutation)
	if version != nil && err == nil {
		s.addManifestVersion(version)
	}
	return applied, err
}

// importIndexRow notes a version of the manifest. Its builds begin once the chunks are imported too.
func (s *Store) importIndexRow(put *mvcc.Version) error {
	version, err := s.decodeManifestVersion(put.Generation, &put.Mutation)
	if version != nil {
		s.importState.manifests = append(s.importState.manifests, version)
	}
	return err
}

// addManifestVersion makes version, which is not older than the others, rank the searches from its generation on.
func (s *Store) addManifestVersion(version *manifestVersion) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	version.builds = map[uint64]*definitionBuild{}
	for _, entry := range version.manifest.Entries {
		var space *vectorSpace
		if entry.Kind == genpinv1.IndexKind_INDEX_KIND_VECTOR {
			rows := s.getRows(entry.Name)
			if rows == nil {
				continue
			}
			space = rows.space
		}
		for _, reference := range definition.ListDefinitions(entry) {
			version.builds[reference.Id] = s.index.acquireBuild(space, reference, version)
		}
	}
	s.manifests.Store(new(append(slices.Clip(s.listManifestVersions()), version)))
}

// getRows returns nil unless the store has an index of the vector called name.
func (s *Store) getRows(name string) *storeRows {
	if name == "" {
		return s.rows.Load()
	}
	if named := (*s.namedVectors.Load())[name]; named != nil {
		return &named.storeRows
	}
	return nil
}

func (s *Store) listManifestVersions() []*manifestVersion {
	if versions := s.manifests.Load(); versions != nil {
		return *versions
	}
	return nil
}

// findManifestVersion returns nil if generation has no manifest. The result is valid only if the floor has not passed
// generation after the call.
func (s *Store) findManifestVersion(generation uint64) *manifestVersion {
	for _, version := range slices.Backward(s.listManifestVersions()) {
		if version.generation <= generation {
			return version
		}
	}
	return nil
}

// GetManifest returns the manifest of a readable generation, or nil, and the generation that wrote it.
func (s *Store) GetManifest(generation uint64) (*genpinv1.IndexManifest, uint64, error) {
	version := s.findManifestVersion(generation)
	if err := s.checkReadable(generation); err != nil || version == nil {
		return nil, 0, err
	}
	return version.manifest, version.generation, nil
}

// collectManifestsLocked releases the versions that no generation at or above floor has.
func (s *Store) collectManifestsLocked(floor uint64) {
	if oldest := s.findManifestVersion(floor); oldest != nil {
		s.releaseManifestsLocked(slices.Index(s.listManifestVersions(), oldest))
	}
}

// releaseManifestsLocked releases the oldest count versions.
func (s *Store) releaseManifestsLocked(count int) {
	if count == 0 {
		return
	}
	versions := s.listManifestVersions()
	s.manifests.Store(new(slices.Clone(versions[count:])))
	for _, version := range versions[:count] {
		for _, build := range version.builds {
			s.index.releaseBuild(build, version)
		}
	}
}

// waitForBuilds returns once every definition of a readable manifest is built, or ctx has ended.
func (s *Store) waitForBuilds(ctx context.Context) {
	for _, version := range s.listManifestVersions() {
		for _, build := range version.builds {
			_ = wait.Receive(ctx, build.isBuilt)
		}
	}
}

// ranking says how one search ranks. The zero value is exact search.
type ranking struct {
	approximate *vector.ApproximateIndex
	effort      int
}

// findRanking returns the ranking of request. It is valid only if the floor has not passed the request's generation after
// the call.
func (s *Store) findRanking(request *genpinv1.SearchQuery) (ranking, error) {
	version := s.findManifestVersion(request.Generation)
	var entry *genpinv1.IndexEntry
	if version != nil {
		entry = definition.FindEntry(version.manifest, definition.Key{Kind: genpinv1.IndexKind_INDEX_KIND_VECTOR, Name: request.VectorName})
	}
	definitionID := entry.GetActive().GetId()
	effort := definition.GetEffort(entry.GetCalibration(), hasFilter(request))
	if trial := request.Trial; trial != nil {
		definitionID = trial.DefinitionId
		effort = int(trial.Effort)
	} else if definitionID != 0 && !request.IsBeforeFormat_5 {
		// The manifest follows the schema only after the next calibration, and none sees a search that is too large to sample.
		target := definition.FindTarget(entry.Calibration, s.findRecall(request.VectorName, request.Generation))
		if target == nil || definition.CountFilterBytes(request) > definition.MaxSampledFilterBytes {
			return ranking{}, nil
		}
		effort = definition.GetEffort(target, hasFilter(request))
	}
	if request.Exact || definitionID == 0 {
		return ranking{}, nil
	}
	if definitionID != entry.GetActive().GetId() && definitionID != entry.GetStaged().GetId() {
		return ranking{}, fmt.Errorf("%w: generation %d has no definition %016x", ErrInvalidQuery, request.Generation, definitionID)
	}
	var approximate *vector.ApproximateIndex
	if build := version.builds[definitionID]; build != nil {
		approximate = build.result.Load()
	}
	if approximate == nil {
		return ranking{}, newBuildingError(request.Generation)
	}
	return ranking{approximate, min(effort, vector.MaxEffort)}, nil
}

// findStatistics is findRanking for a query with a text. It returns nil until the first statistics are active.
func (s *Store) findStatistics(generation uint64) (*keyword.Statistics, error) {
	version := s.findManifestVersion(generation)
	if version == nil {
		return nil, nil
	}
	active := definition.FindEntry(version.manifest, definition.KeywordsKey).GetActive()
	if active == nil {
		return nil, nil
	}
	if statistics := version.builds[active.Id].statistics.Load(); statistics != nil {
		return statistics, nil
	}
	return nil, newBuildingError(generation)
}

func newBuildingError(generation uint64) error {
	return apierror.New(apierror.StoreUnavailable, "the replica is building the index of generation %d", generation)
}

func hasFilter(request *genpinv1.SearchQuery) bool {
	return len(request.Filters) > 0 || request.Predicate != nil
}
