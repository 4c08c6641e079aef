package sequencer

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/schema"
)

// ExtendSchema adds to the schema what it lacks of addition.
func (d *Draft) ExtendSchema(addition *genpinv1.Schema) error {
	if err := schema.CheckFormat(addition, d.Cut.FormatVersion); err != nil {
		return err
	}
	extended, err := schema.Extend(d.Schema, addition)
	if err != nil {
		return err
	}
	if d.isEmptyHistory() {
		schema.CompleteReverseEdges(extended, d.Cut.Generation, d.Cut.Generation)
	}
	d.setSchema(extended)
	return nil
}

// DropFromSchema drops the groups and columns of request, unless they are dropped.
func (d *Draft) DropFromSchema(request *genpinv1.DropFromSchemaRequest) error {
	if err := schema.CheckDropFormat(d.Cut.FormatVersion); err != nil {
		return err
	}
	reduced, err := schema.Drop(d.Schema, request, d.Cut.Generation)
	if err == nil {
		d.setSchema(reduced)
	}
	return err
}

// setSchema makes changed take effect at the draft's generation, if it has a new version.
func (d *Draft) setSchema(changed *genpinv1.Schema) {
	if changed.Version == d.Schema.Version {
		return
	}
	if d.Cut.FormatVersion >= format.V4 {
		schema.Stamp(d.Schema, changed, d.Cut.Generation)
	}
	d.Schema = changed
	d.changeControl(Stores...)
}
