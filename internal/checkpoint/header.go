package checkpoint

import (
	"crypto/sha256"
	"maps"
	"sync"
	"weak"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wire"
)

var (
	stateField   = getFieldNumber(&genpinv1.CheckpointHeader{}, "state")
	controlField = getFieldNumber(&genpinv1.ReplicaState{}, "control")
	schemaField  = getFieldNumber(&genpinv1.StoreControl{}, "schema")
)

func getFieldNumber(message proto.Message, name protoreflect.Name) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// decodedSchemas has the schemas that are in use, by the digest of their encoding. The checkpoint of each of a host's
// shards has a copy, which takes up to 10 MB when it is decoded.
var decodedSchemas = struct {
	sync.Mutex
	byDigest map[[sha256.Size]byte]weak.Pointer[genpinv1.Schema]
}{byDigest: map[[sha256.Size]byte]weak.Pointer[genpinv1.Schema]{}}

func decodeHeader(encoded []byte) (*genpinv1.CheckpointHeader, error) {
	header := &genpinv1.CheckpointHeader{}
	decodeSchema := func(_ protowire.Number, content, _ []byte) (err error) {
		header.State.Control.Schema, err = decodeSharedSchema(content)
		return err
	}
	decodeControl := func(_ protowire.Number, content, _ []byte) error {
		header.State.Control = &genpinv1.StoreControl{}
		return wire.DecodeExcept(content, header.State.Control, decodeSchema, schemaField)
	}
	decodeState := func(_ protowire.Number, content, _ []byte) error {
		header.State = &genpinv1.ReplicaState{}
		return wire.DecodeExcept(content, header.State, decodeControl, controlField)
	}
	return header, wire.DecodeExcept(encoded, header, decodeState, stateField)
}

func decodeSharedSchema(encoded []byte) (*genpinv1.Schema, error) {
	digest := sha256.Sum256(encoded)
	decodedSchemas.Lock()
	defer decodedSchemas.Unlock()
	if shared := decodedSchemas.byDigest[digest].Value(); shared != nil {
		return shared, nil
	}
	decoded := &genpinv1.Schema{}
	if err := decoded.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	maps.DeleteFunc(decodedSchemas.byDigest, func(_ [sha256.Size]byte, pointer weak.Pointer[genpinv1.Schema]) bool { return pointer.Value() == nil })
	decodedSchemas.byDigest[digest] = weak.Make(decoded)
	return decoded, nil
}
