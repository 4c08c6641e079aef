package storewire

import "github.com/bilmora/genpin/internal/wire"

// Fields of GenerationSchema.
const (
	generationSchemaGeneration       = 1
	generationSchemaSchemaGeneration = 2
	generationSchemaHasFormat5       = 3
)

// GenerationSchema is an element of StoreReadResponse.schemas.
type GenerationSchema struct {
	Generation, SchemaGeneration uint64
	HasFormat5                   bool
}

// GenerationSchemas is StoreReadResponse.schemas. A batch has few distinct generations.
type GenerationSchemas []GenerationSchema

// FindSchema returns the element of generation, or the zero value if that is not listed.
func (s GenerationSchemas) FindSchema(generation uint64) GenerationSchema {
	for _, listed := range s {
		if listed.Generation == generation {
			return listed
		}
	}
	return GenerationSchema{}
}

// AppendFields appends the list to an encoded StoreReadResponse.
func (s GenerationSchemas) AppendFields(response []byte) []byte {
	for _, listed := range s {
		var start int
		response, start = wire.BeginField(response, ResponseSchemas)
		response = wire.AppendVarint(response, generationSchemaGeneration, listed.Generation)
		response = wire.AppendVarint(response, generationSchemaSchemaGeneration, listed.SchemaGeneration)
		if listed.HasFormat5 {
			response = wire.AppendVarint(response, generationSchemaHasFormat5, 1)
		}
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
		case generationSchemaHasFormat5:
			decoded.HasFormat5 = fields.Integer != 0
		}
	}
	return decoded
}
