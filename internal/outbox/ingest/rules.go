package ingest

import (
	"cmp"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/schema"
)

// Rules is the state of the cluster that decides which events it accepts. It only becomes more permissive with later
// cuts, so an event that the rules of one cut accept can be part of any later generation.
type Rules struct {
	Schema        *schema.Index
	FormatVersion uint32
	// MissingCapabilities are those that the document store lacks.
	MissingCapabilities []cluster.Capability
	// StoreWithoutErasure is a store that lacks cluster.CapabilityErasure, or empty.
	StoreWithoutErasure cluster.StoreKind
}

// checkSupport refuses a valid event for store that some node would misread.
func (r Rules) checkSupport(store genpinv1.Store, event *genpinv1.Event) *apierror.Error {
	switch change := event.Change.(type) {
	case *genpinv1.Event_MarkInvalid:
		item := change.MarkInvalid.Item
		return cmp.Or(r.requireCapability(store, cluster.CapabilityInvalidItems, "mark_invalid", "mark_invalid"),
			r.checkRowSupport("mark_invalid.item", item.OwnerId, item.VectorName))
	case *genpinv1.Event_PutDocument:
		return r.checkDocumentSupport(change.PutDocument)
	case *genpinv1.Event_PutOwnDocument:
		// A store does not interpret the value of an own document.
		return r.checkRowSupport("put_own_document", change.PutOwnDocument.OwnerId, "")
	case *genpinv1.Event_RetractOwnDocument:
		return r.checkRowSupport("retract_own_document", change.RetractOwnDocument.OwnerId, "")
	case *genpinv1.Event_PutVector:
		return r.checkRowSupport("put_vector", change.PutVector.OwnerId, change.PutVector.Name)
	case *genpinv1.Event_DeleteVector:
		return r.checkRowSupport("delete_vector", change.DeleteVector.OwnerId, change.DeleteVector.Name)
	}
	return nil
}

// checkRowSupport returns an error for field unless the document store can hold a row with ownerID and vectorName.
func (r Rules) checkRowSupport(field, ownerID, vectorName string) (err *apierror.Error) {
	const store = genpinv1.Store_STORE_DOCUMENT
	if ownerID != "" {
		err = r.requireCapability(store, cluster.CapabilityOwnDocuments, field, field)
	}
	if vectorName != "" && err == nil {
		err = r.requireCapability(store, cluster.CapabilityNamedVectors, field, field)
	}
	return err
}

func (r Rules) checkDocumentSupport(put *genpinv1.PutDocument) *apierror.Error {
	const store = genpinv1.Store_STORE_DOCUMENT
	if hasProperties(put) {
		const field = "put_document.properties"
		if err := r.requireCapability(store, cluster.CapabilityDocumentProperties, field, field); err != nil {
			return err
		}
	}
	if len(put.GetVector()) > 0 {
		return nil
	}
	const feature = "put_document without a vector"
	return r.requireCapability(store, cluster.CapabilityDocumentsWithoutVector, "put_document.vector", feature)
}

// CheckSchemaSupport refuses an addition to the schema that needs one of missingCapabilities.
func CheckSchemaSupport(addition *genpinv1.Schema, missingCapabilities []cluster.Capability) error {
	field := schema.FindRecallField(addition)
	if addition.GetKeywords() != nil {
		field = "keywords"
	}
	if field == "" {
		return nil
	}
	// The sequencer checks the format version.
	rules := Rules{FormatVersion: format.Current, MissingCapabilities: missingCapabilities}
	err := rules.requireCapability(genpinv1.Store_STORE_DOCUMENT, cluster.CapabilityApproximateSearch, field, field)
	if err != nil {
		return err
	}
	return nil
}

// requireCapability returns an error for field, whose message begins with feature, unless store can hold that.
func (r Rules) requireCapability(
	store genpinv1.Store, capability cluster.Capability, field, feature string,
) *apierror.Error {
	if err := format.Require(r.FormatVersion, format.V4, feature); err != nil {
		return apierror.FromError(err).With(apierror.KeyField, field)
	}
	if store != genpinv1.Store_STORE_DOCUMENT || !slices.Contains(r.MissingCapabilities, capability) {
		return nil
	}
	failure := apierror.New(apierror.CapabilityMissing,
		"%s needs the capability %s, which is in stores.document.missing_capabilities of the cluster file",
		feature, capability)
	return failure.With(apierror.KeyField, field).With(apierror.KeyStore, apierror.GetStoreName(store))
}
