package record

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/hamba/avro/v2"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/bilmora/genpin/internal/capture"
)

// maxReferenceDepth ends a cycle of references between schemas.
const maxReferenceDepth = 32

// ErrUnknownSchema is no InvalidError, because a replica of the registry can lag behind the producer's.
var ErrUnknownSchema = errors.New("the schema registry has no schema with the record's id")

// Decoding needs no names. The parser accepts fewer than registries do, and has only this global option.
func init() { avro.SkipNameValidation = true }

// Registry caches the schemas of a schema registry with Confluent's API. It is safe for concurrent use.
type Registry struct {
	client *sr.Client
	// typeByID maps a schema's id to its *avroType.
	typeByID sync.Map
}

// NewRegistry returns a registry that uses client.
func NewRegistry(client *sr.Client) *Registry { return &Registry{client: client} }

// Check returns an error unless the registry answers, and accepts the credentials.
func (r *Registry) Check(ctx context.Context) error {
	_, err := r.client.SupportedTypes(ctx)
	return describeRegistryError(err)
}

func (r *Registry) getType(ctx context.Context, id uint32) (*avroType, error) {
	if cached, isCached := r.typeByID.Load(id); isCached {
		return cached.(*avroType), nil
	}
	registered, err := r.client.SchemaByID(ctx, int(id))
	refusal, isRefusal := errors.AsType[*sr.ResponseError](err)
	switch {
	case isRefusal && refusal.StatusCode == http.StatusNotFound && refusal.ErrorCode != 0:
		return nil, fmt.Errorf("%w: schema %d: %w", capture.ErrTransient, id, ErrUnknownSchema)
	case err != nil:
		return nil, describeRegistryError(err)
	case registered.Type != sr.TypeAvro:
		return nil, NewInvalidError("schema %d has the type %s, expected AVRO", id, registered.Type)
	}
	parsed, err := r.parseSchema(ctx, registered, &avro.SchemaCache{}, 0)
	if err != nil {
		return nil, fmt.Errorf("schema %d: %w", id, err)
	}
	cached, _ := r.typeByID.LoadOrStore(id, compileAvro(parsed, map[string]*avroType{}))
	return cached.(*avroType), nil
}

// parseSchema parses registered after the schemas that it refers to, whose names it adds to names.
func (r *Registry) parseSchema(
	ctx context.Context, registered sr.Schema, names *avro.SchemaCache, depth int,
) (avro.Schema, error) {
	if depth > maxReferenceDepth {
		return nil, fmt.Errorf("its references have more than %d levels", maxReferenceDepth)
	}
	for _, reference := range registered.References {
		referenced, err := r.client.SchemaByVersion(ctx, reference.Subject, reference.Version)
		if err != nil {
			return nil, describeRegistryError(err)
		}
		if _, err := r.parseSchema(ctx, referenced.Schema, names, depth+1); err != nil {
			return nil, err
		}
	}
	// A schema that cannot be parsed concerns all its records, so the error is no InvalidError.
	parsed, err := avro.ParseWithCache(registered.Schema, "", names)
	var definition any
	if err == nil || json.Unmarshal([]byte(registered.Schema), &definition) != nil {
		return parsed, err
	}
	// The parser refuses defaults that Avro 1.12 and registries accept. Decoding with the writer's schema needs none.
	removeDefaults(definition)
	text, err := json.Marshal(definition)
	if err != nil {
		return nil, err
	}
	return avro.ParseBytesWithCache(text, "", names)
}

func removeDefaults(definition any) {
	switch definition := definition.(type) {
	case map[string]any:
		delete(definition, "default")
		for _, member := range definition {
			removeDefaults(member)
		}
	case []any:
		for _, element := range definition {
			removeDefaults(element)
		}
	}
}

// describeRegistryError makes the error of an overloaded or unavailable registry transient. err may be nil.
func describeRegistryError(err error) error {
	refusal, isRefusal := errors.AsType[*sr.ResponseError](err)
	switch {
	case err == nil:
		return nil
	case !isRefusal:
		return fmt.Errorf("call the schema registry: %w", err)
	case refusal.StatusCode >= http.StatusInternalServerError || refusal.StatusCode == http.StatusTooManyRequests:
		return fmt.Errorf("%w: the schema registry answered with status %d", capture.ErrTransient, refusal.StatusCode)
	}
	return fmt.Errorf("the schema registry answered %s with status %d", refusal.URL, refusal.StatusCode)
}
