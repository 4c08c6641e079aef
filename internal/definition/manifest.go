package definition

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/schema"
)

// Key identifies an index.
type Key struct {
	Kind genpinv1.IndexKind
	Name string
}

// KeywordsKey is the key of the keyword index.
var KeywordsKey = Key{Kind: genpinv1.IndexKind_INDEX_KIND_KEYWORDS}

// GetKey returns the index that entry describes.
func GetKey(entry *genpinv1.IndexEntry) Key { return Key{entry.GetKind(), entry.GetName()} }

// NewEntry returns an entry without definitions.
func (k Key) NewEntry() *genpinv1.IndexEntry { return &genpinv1.IndexEntry{Kind: k.Kind, Name: k.Name} }

// Requirement is an index that the schema asks for.
type Requirement struct {
	Key
	TargetRecall float64
}

// ListRequirements returns the indexes that newest asks for. newest may be nil.
func ListRequirements(newest *genpinv1.Schema) (requirements []Requirement) {
	for _, vector := range schema.ListVectors(newest) {
		if schema.IsApproximate(vector) {
			requirements = append(requirements, Requirement{Key{genpinv1.IndexKind_INDEX_KIND_VECTOR, vector.Name}, vector.Recall})
		}
	}
	if newest.GetKeywords() != nil {
		requirements = append(requirements, Requirement{Key: KeywordsKey})
	}
	return requirements
}

// FindEntry returns nil unless manifest, which may be nil, has an entry for key.
func FindEntry(manifest *genpinv1.IndexManifest, key Key) *genpinv1.IndexEntry {
	for _, entry := range manifest.GetEntries() {
		if GetKey(entry) == key {
			return entry
		}
	}
	return nil
}

// ListDefinitions returns the active and the staged definition of entry, as far as it has them.
func ListDefinitions(entry *genpinv1.IndexEntry) []*genpinv1.DefinitionReference {
	references := []*genpinv1.DefinitionReference{entry.GetActive(), entry.GetStaged()}
	return slices.DeleteFunc(references, func(reference *genpinv1.DefinitionReference) bool { return reference == nil })
}

// The transitions below return the successor of a manifest, which may be nil, and do not modify it.

// Announce lists a definition as unused, before its chunks are written.
func Announce(manifest *genpinv1.IndexManifest, reference *genpinv1.DefinitionReference) *genpinv1.IndexManifest {
	next := cloneManifest(manifest)
	next.Unused = append(next.Unused, reference)
	return next
}

// Forget removes an unused definition, after its chunks were deleted.
func Forget(manifest *genpinv1.IndexManifest, definitionID uint64) *genpinv1.IndexManifest {
	next := cloneManifest(manifest)
	next.Unused = slices.DeleteFunc(next.Unused, func(unused *genpinv1.DefinitionReference) bool {
		return unused.Id == definitionID
	})
	return next
}

// Stage makes an announced definition, whose chunks are written, the staged one of key, which has none.
func Stage(manifest *genpinv1.IndexManifest, key Key, reference *genpinv1.DefinitionReference) *genpinv1.IndexManifest {
	next := Forget(manifest, reference.Id)
	if FindEntry(next, key) == nil {
		next.Entries = append(next.Entries, key.NewEntry())
	}
	FindEntry(next, key).Staged = reference
	return next
}

// Activate makes the staged definition of key the active one, and the previous one unused.
func Activate(manifest *genpinv1.IndexManifest, key Key, calibration *genpinv1.Calibration) *genpinv1.IndexManifest {
	next := Recalibrate(manifest, key, calibration)
	entry := FindEntry(next, key)
	if entry.Active != nil {
		next.Unused = append(next.Unused, entry.Active)
	}
	entry.Active = entry.Staged
	entry.Staged = nil
	return next
}

// Recalibrate replaces the calibration of the entry of key.
func Recalibrate(manifest *genpinv1.IndexManifest, key Key, calibration *genpinv1.Calibration) *genpinv1.IndexManifest {
	next := cloneManifest(manifest)
	FindEntry(next, key).Calibration = calibration
	return next
}

// Remove removes the entry of key, and makes its definitions unused.
func Remove(manifest *genpinv1.IndexManifest, key Key) *genpinv1.IndexManifest {
	next := cloneManifest(manifest)
	next.Unused = append(next.Unused, ListDefinitions(FindEntry(next, key))...)
	next.Entries = slices.DeleteFunc(next.Entries, func(entry *genpinv1.IndexEntry) bool { return GetKey(entry) == key })
	return next
}

func cloneManifest(manifest *genpinv1.IndexManifest) *genpinv1.IndexManifest {
	return proto.CloneOf(cmp.Or(manifest, &genpinv1.IndexManifest{}))
}
