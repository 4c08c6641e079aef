package storewire

import "github.com/bilmora/genpin/internal/wire"

// Fields of GenerationSchema.
const (
	generationSchemaGeneration       = 1
	generationSchemaSchemaGeneration = 2
)

// GenerationSchema is an element of StoreReadResponse.schemas.
type GenerationSchema struct{ Generation, SchemaGeneration uint64 }

// GenerationSchemas is StoreReadResponse.schemas. A batch has few distinct generations.
type GenerationSchemas []GenerationSchema

// FindSchemaGeneration returns the schema generation of generation, or 0 if that is not listed.
func (s GenerationSchemas) FindSchemaGeneration(generation uint64) uint64 {
	for _, listed := range s {
		if listed.Generation == generation {
			return listed.SchemaGeneration
		}
	}
	return 0
}

// AppendFields appends the list to an encoded StoreReadResponse.
func (s GenerationSchemas) AppendFields(response []byte) []byte {
	for _, listed := range s {
		var start int
		response, start = wire.BeginField(response, ResponseSchemas)
		response = wire.AppendVarint(response, generationSchemaGeneration, listed.Generation)
		response = wire.AppendVarint(response, generationSchemaSchemaGeneration, listed.SchemaGeneration)
		response = wire.EndField(response, start)
	}
	return response
}

// DecodeGenerationSchema decodes one element of StoreReadResponse.schemas.
func DecodeGenerationSchema(encoded []byte) (decoded GenerationSchema) {
	for fields := (wire.Reader{Rest: encoded}); fields.Next(); {
		switch fields.Number {
		case generationSchemaGeneration:
			decoded.Generation = fields.Integer
		case generationSchemaSchemaGeneration:
			decoded.SchemaGeneration = fields.Integer
		}
	}
	return decoded
}
