package schema

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/storewire"
)

// convertDocumentRow sets the mutation of an event for an own document or a named vector.
func (c *Converter) convertDocumentRow(index *Index, event *genpinv1.Event) (err *apierror.Error) {
	var row storewire.DocumentRow
	var prefix string
	switch change := event.Change.(type) {
	case *genpinv1.Event_PutOwnDocument:
		document := change.PutOwnDocument.GetDocument()
		prefix = "put_own_document."
		row = storewire.DocumentRow{ID: document.GetId(), OwnerID: change.PutOwnDocument.GetOwnerId()}
		if err = cmp.Or(CheckID("id", row.ID), c.encodeDocument(index, document)); err != nil {
			err = err.WithFieldPrefix("document.")
		}
		err = cmp.Or(CheckID("owner_id", row.OwnerID), err)
	case *genpinv1.Event_RetractOwnDocument:
		prefix = "retract_own_document."
		row = storewire.DocumentRow{ID: change.RetractOwnDocument.GetId(), OwnerID: change.RetractOwnDocument.GetOwnerId()}
		err = cmp.Or(CheckID("owner_id", row.OwnerID), CheckID("id", row.ID))
	case *genpinv1.Event_PutVector:
		put := change.PutVector
		prefix = "put_vector."
		row = storewire.DocumentRow{ID: put.GetId(), OwnerID: put.GetOwnerId(), VectorName: put.GetName()}
		err = cmp.Or(CheckID("id", row.ID), checkOptionalOwnerID("owner_id", row.OwnerID), c.encodeVector(index, put))
	case *genpinv1.Event_DeleteVector:
		deleted := change.DeleteVector
		prefix = "delete_vector."
		row = storewire.DocumentRow{ID: deleted.GetId(), OwnerID: deleted.GetOwnerId(), VectorName: deleted.GetName()}
		err = cmp.Or(CheckID("id", row.ID), checkOptionalOwnerID("owner_id", row.OwnerID))
		// The rows of a dropped vector can still be deleted.
		if row.VectorName == "" || index.FindVector(row.VectorName) == nil {
			err = cmp.Or(err, newUnknownVectorError("name", row.VectorName))
		}
	}
	if err != nil {
		return err.WithFieldPrefix(prefix)
	}
	c.setDocumentKey(row)
	c.mutation.Value = c.value
	c.mutation.Delete = event.GetRetractOwnDocument() != nil || event.GetDeleteVector() != nil
	return nil
}

func (c *Converter) setDocumentKey(row storewire.DocumentRow) {
	c.mutation.Key = row.AppendKey(c.mutation.Key[:0])
	c.mutation.Subkey = row.AppendSubkey(c.mutation.Subkey[:0])
}

func checkOptionalOwnerID(field, ownerID string) *apierror.Error {
	if ownerID == "" {
		return nil
	}
	return CheckID(field, ownerID)
}

func (c *Converter) encodeVector(index *Index, put *genpinv1.PutVector) *apierror.Error {
	if _, err := index.GetVector("name", put.GetName()); err != nil {
		return err
	}
	digest, err := getTextDigest(put)
	if err = cmp.Or(index.CheckVector("vector", put.Name, put.Vector), err); err != nil {
		return err
	}
	return c.encodeValue("vector", &genpinv1.StoredVector{TextSha256: digest, Vector: put.Vector})
}

// getTextDigest returns the digest of the text that the vector of put was computed from.
func getTextDigest(put *genpinv1.PutVector) ([]byte, *apierror.Error) {
	switch source := put.ComputedFrom.(type) {
	case *genpinv1.PutVector_Text:
		digest := sha256.Sum256([]byte(source.Text))
		return digest[:], nil
	case *genpinv1.PutVector_TextSha256:
		digest, err := hex.DecodeString(source.TextSha256)
		if err != nil || len(digest) != sha256.Size {
			return nil, apierror.NewInvalidField("text_sha256", source.TextSha256, "expected 64 hexadecimal digits")
		}
		return digest, nil
	}
	return nil, apierror.NewInvalidField("text", "", "set text or text_sha256, to say what the vector was computed from")
}
