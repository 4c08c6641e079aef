package storewire

import (
	"bytes"
	"strings"
)

const (
	// ownerKeyPrefix begins the key of an owner's rows. No UTF-8 text has this byte, so no id of a shared document does.
	ownerKeyPrefix = 0xff
	// The first byte of a subkey that is not empty.
	documentSubkeyPrefix = 'd'
	vectorSubkeyPrefix   = 'v'
)

// DocumentRow identifies a row of the document store: a document, or one of its named vectors. All rows of one owner
// have one key, and so have those of one shared document.
type DocumentRow struct {
	ID string
	// OwnerID is empty for a shared document.
	OwnerID string
	// VectorName is empty for the document itself.
	VectorName string
}

// AppendKey appends the row's key.
func (r DocumentRow) AppendKey(destination []byte) []byte {
	if r.OwnerID == "" {
		return append(destination, r.ID...)
	}
	return append(append(destination, ownerKeyPrefix), r.OwnerID...)
}

// AppendSubkey appends the row's subkey. For an owner and an empty ID, that is the prefix of the subkeys of all the
// owner's documents, or of all their vectors of one name.
func (r DocumentRow) AppendSubkey(destination []byte) []byte {
	switch {
	case r.VectorName != "":
		destination = append(append(append(destination, vectorSubkeyPrefix), r.VectorName...), 0)
	case r.OwnerID != "":
		destination = append(destination, documentSubkeyPrefix)
	}
	if r.OwnerID == "" {
		return destination
	}
	return append(destination, r.ID...)
}

// DecodeDocumentRow is the inverse of AppendKey and AppendSubkey.
func DecodeDocumentRow(key, subkey []byte) DocumentRow {
	row := DocumentRow{ID: string(key), VectorName: string(GetVectorName(subkey))}
	if !IsOwnerKey(key) {
		return row
	}
	row.OwnerID = string(key[1:])
	row.ID = ""
	row.ID = strings.TrimPrefix(string(subkey), string(row.AppendSubkey(nil)))
	return row
}

// IsOwnerKey reports whether key, of the document store, holds the rows of an owner.
func IsOwnerKey(key []byte) bool { return len(key) > 0 && key[0] == ownerKeyPrefix }

// GetVectorName returns the part of subkey, of the document store, that names a vector. It is empty for a document.
func GetVectorName(subkey []byte) []byte {
	if len(subkey) == 0 || subkey[0] != vectorSubkeyPrefix {
		return nil
	}
	name, _, _ := bytes.Cut(subkey[1:], []byte{0})
	return name
}
