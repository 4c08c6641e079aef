package read

import (
	"slices"

	"github.com/bilmora/genpin/internal/sourcelag"
)

// setReadSet tells the selection of the generation which data the decoded request uses.
func (r *Read) setReadSet() {
	if r.hasFeatures {
		r.readSet.Features = &r.featureQuery
	}
	if r.hasWalk {
		r.readSet.Walk = &r.walkQuery
	}
	if r.hasDocuments {
		r.readSet.Documents = &r.documentQuery
	}
	r.Pin.ReadSet = &r.readSet
}

// addLaggingSources adds token.Content.LaggingSources of one of the request's tokens to r.Pin.
func (r *Read) addLaggingSources(encoded []byte) error {
	added, err := sourcelag.DecodeList(encoded)
	if added != nil {
		r.Pin.LaggingSources = sourcelag.NewList(slices.Concat(r.Pin.LaggingSources.GetSources(), added.GetSources()))
	}
	return err
}
