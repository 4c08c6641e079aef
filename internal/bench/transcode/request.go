package transcode

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/values"
)

// maxComponentBytes covers the usual component of a unit vector, with its comma.
const maxComponentBytes = 14

// EncodeRequest returns the JSON form of request, which it changes meanwhile. It writes the vector itself, because
// protojson takes longer for that than for all other fields.
func EncodeRequest(request *genpinv1.GetContextRequest) ([]byte, error) {
	vector := request.GetDocuments().GetVector()
	if len(vector) == 0 {
		return protojson.Marshal(request)
	}
	request.Documents.Vector = vector[:1]
	short, err := protojson.Marshal(request)
	request.Documents.Vector = vector
	if err != nil {
		return nil, err
	}
	// A quote inside a string is escaped, so this finds the field's name.
	start := bytes.Index(short, []byte(`"vector":`))
	end := start + bytes.IndexByte(short[start:], ']')
	encoded := make([]byte, 0, len(short)+maxComponentBytes*len(vector))
	encoded = append(encoded, short[:end]...)
	for _, component := range vector[1:] {
		encoded = values.AppendFloat32(append(encoded, ','), component)
	}
	return append(encoded, short[end:]...), nil
}
