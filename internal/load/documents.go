package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/tablefile"
)

// deletesPerPart bounds a part of the transaction that has only deletes.
const deletesPerPart = 2000

// replaceDocuments stages one transaction with the documents that differ from the stored ones, and deletes of those
// that no row gives. A document cannot be loaded hidden, because every search would have to skip it.
func (l *loader) replaceDocuments(ctx context.Context) error {
	l.Progress.BeginPhase("listing the stored documents", -1)
	sweeper, err := capture.NewSweeper(ctx, l.Client, capture.Replacement{CopiedKeySpaces: l.keySpaces})
	if err != nil {
		return err
	}
	producer, stagedBatchCount, err := l.openProducer(ctx, sweeper)
	if err != nil {
		return err
	}
	defer producer.Close()
	if err := l.commitDocuments(ctx, producer, sweeper, stagedBatchCount); errors.Is(err, tablefile.ErrInputChanged) {
		// Staged parts would delay erasure.
		return errors.Join(err, l.Client.DeleteStream(ctx, l.formatName()))
	} else if err != nil {
		return fmt.Errorf("%w\nrepeat the command with the same input to continue the load", err)
	}
	// The documents are saved. If this fails, the stream expires.
	_ = l.Client.DeleteStream(ctx, l.formatName())
	return nil
}

// encodePosition returns the resume position of a part: the digest of the documents from which it differs, and the
// number of its batch.
func encodePosition(sweeper *capture.Sweeper, batchNumber uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, sweeper.GetStoredDigest()), batchNumber)
}

// openProducer resumes the transaction of an earlier run only if the stored documents are still those that it has
// listed, because its parts lack the rows that were equal to them.
func (l *loader) openProducer(ctx context.Context, sweeper *capture.Sweeper) (_ *client.Producer, stagedBatchCount uint64, _ error) {
	producer, err := l.Client.OpenProducer(ctx, l.formatName(), client.Temporary(), client.ResumeTransaction())
	if err != nil {
		return nil, 0, err
	}
	position := producer.GetResumeState().ResumePosition
	if storedDigest, length := binary.Uvarint(position); length > 0 && storedDigest == sweeper.GetStoredDigest() {
		stagedBatchCount, _ = binary.Uvarint(position[length:])
		return producer, stagedBatchCount, nil
	}
	producer.Close()
	producer, err = l.Client.OpenProducer(ctx, l.formatName(), client.Temporary())
	return producer, 0, err
}

func (l *loader) commitDocuments(ctx context.Context, producer *client.Producer, sweeper *capture.Sweeper, stagedBatchCount uint64) error {
	binding, err := l.bindColumns(nil)
	if err != nil {
		return err
	}
	binding.SetSchema(l.schema)
	err = l.saveRows(ctx, func(batch *convertedBatch) error {
		events := sweeper.KeepOrderedPuts(batch.events, binding)
		if batch.number <= stagedBatchCount {
			return nil
		}
		// The position advances with the batch's last part. A resumed run may stage the earlier ones again.
		parts := splitEvents(events)
		for ; len(parts) > 1; parts = parts[1:] {
			if err := producer.StageWithPosition(ctx, parts[0], encodePosition(sweeper, batch.number-1)); err != nil {
				return err
			}
		}
		return producer.StageWithPosition(ctx, slices.Concat(parts...), encodePosition(sweeper, batch.number))
	})
	if err != nil {
		return err
	}
	var deletes []*genpinv1.Event
	l.result.DeletedCount, err = sweeper.DeleteAllLeftovers(ctx, func(ctx context.Context, events ...*genpinv1.Event) error {
		if deletes = append(deletes, events...); len(deletes) < deletesPerPart {
			return nil
		}
		part := deletes
		deletes = nil
		return producer.Stage(ctx, part)
	})
	if err == nil {
		err = producer.Stage(ctx, deletes)
	}
	if err != nil {
		return err
	}
	// A commit cannot be recalled, so it must not wait behind the parts while the load can be interrupted.
	if err := producer.Flush(ctx); err != nil {
		return err
	}
	err = producer.Commit(ctx, nil, func(receipt *genpinv1.AppendResponse, _ error) {
		l.result.Generation = receipt.GetGeneration()
		l.result.SessionToken = receipt.GetSessionToken()
	})
	if err != nil {
		return err
	}
	return producer.Flush(ctx)
}
