package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/capture"
)

// deletesPerPart bounds a part of the transaction that has only deletes.
const deletesPerPart = 2000

// replaceDocuments stages one transaction with the documents that differ from the stored ones, and deletes of those
// that no row gives. A document cannot be loaded hidden, because every search would have to skip it.
func (l *loader) replaceDocuments(ctx context.Context) error {
	// A part's resume position is the number of its batch.
	producer, err := l.Client.OpenProducer(ctx, l.formatName(), client.Temporary(), client.ResumeTransaction())
	if err != nil {
		return err
	}
	defer producer.Close()
	if err := l.commitDocuments(ctx, producer); errors.Is(err, errInputChanged) {
		// The staged parts must not be resumed by a load of the checked input.
		return errors.Join(err, l.Client.DeleteStream(ctx, l.formatName()))
	} else if err != nil {
		return fmt.Errorf("%w\nrepeat the command with the same input to continue the load", err)
	}
	// The documents are saved. If this fails, the stream expires.
	_ = l.Client.DeleteStream(ctx, l.formatName())
	return nil
}

func (l *loader) commitDocuments(ctx context.Context, producer *client.Producer) error {
	l.Progress.BeginPhase("listing the stored documents", -1)
	sweeper, err := capture.NewSweeper(ctx, l.Client, capture.Replacement{CopiedKeySpaces: l.keySpaces})
	if err != nil {
		return err
	}
	stagedBatchCount, _ := binary.Uvarint(producer.GetResumeState().ResumePosition)
	err = l.saveRows(ctx, sweeper.KeepPuts, func(batch *convertedBatch) error {
		if batch.number <= stagedBatchCount {
			return nil
		}
		return producer.StageWithPosition(ctx, batch.events, binary.AppendUvarint(nil, batch.number))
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
