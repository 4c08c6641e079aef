package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// kafkaSource names the topic, the capture's stream and its feature group.
	kafkaSource  = "kafka"
	kafkaMapping = `{name: kafka, tables: [{topic: kafka, key: [id], features: [{group: kafka, id: "kafka-{id}", columns: [stamp]}]}]}`
)

// runKafka writes a topic of franz-go's broker until ctx ends, while `genpin capture kafka` is killed and paused.
func (c *clients) runKafka(ctx context.Context, random *rand.Rand) error {
	broker, err := kfake.NewCluster(kfake.NumBrokers(2), kfake.SeedTopics(int32(len(kafkaPartitions)), kafkaSource))
	if err != nil {
		return err
	}
	defer broker.Close()
	mappingPath := filepath.Join(c.directory, "kafka.yaml")
	if err := os.WriteFile(mappingPath, []byte(kafkaMapping), 0o600); err != nil {
		return err
	}
	logFile, err := os.Create(filepath.Join(c.directory, "capture.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	startCapture := func() (*exec.Cmd, error) {
		capture := c.newCommand(context.WithoutCancel(ctx),
			"capture", "kafka", mappingPath, "--brokers", strings.Join(broker.ListenAddrs(), ","))
		capture.Stdout = logFile
		capture.Stderr = logFile
		return capture, capture.Start()
	}

	var producers errgroup.Group
	for partition := range kafkaPartitions {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		producers.Go(func() error { return c.runKafkaProducer(ctx, random, broker.ListenAddrs(), partition) })
	}
	if err := errors.Join(c.impairCaptures(ctx, random, startCapture), producers.Wait()); err != nil {
		return err
	}
	capture, err := startCapture()
	if err != nil {
		return err
	}
	defer killProcess(capture)
	return c.waitForLastVersion(context.WithoutCancel(ctx), kafkaPartitions...)
}

func killProcess(command *exec.Cmd) {
	_ = command.Process.Kill() // It may have exited.
	_ = command.Wait()
}

// impairCaptures keeps replacing the capture. A paused one resumes after its successor has started.
func (c *clients) impairCaptures(ctx context.Context, random *rand.Rand, startCapture func() (*exec.Cmd, error)) error {
	var paused *exec.Cmd
	for ctx.Err() == nil {
		capture, err := startCapture()
		if err != nil {
			return err
		}
		if paused != nil {
			_ = wait.Sleep(ctx, drawDuration(random, time.Second))
			_ = paused.Process.Signal(syscall.SIGCONT)
		}
		_ = wait.Sleep(ctx, drawDuration(random, 15*time.Second))
		if paused != nil {
			killProcess(paused)
		}
		if paused = pickElement(random, capture, nil); paused != nil {
			c.recordFault("pause of the capture beside its successor", "")
			_ = paused.Process.Signal(syscall.SIGSTOP)
		} else {
			c.recordFault("kill of the capture", "")
			killProcess(capture)
		}
		_ = wait.Sleep(ctx, pickElement(random, 0, 0, 0, drawDuration(random, 8*time.Second)))
	}
	if paused != nil {
		killProcess(paused)
	}
	return nil
}

// runKafkaProducer commits or aborts transactions in one partition. Each committed record is a version of its data set.
func (c *clients) runKafkaProducer(ctx context.Context, random *rand.Rand, brokers []string, partition int) error {
	set := kafkaPartitions[partition]
	producer, err := kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.TransactionalID(set.name),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0))
	if err != nil {
		return err
	}
	defer producer.Close()
	committedStamps := make([]string, set.itemCount)
	for wait.Sleep(ctx, drawDuration(random, 40*time.Millisecond)) == nil {
		stamps := slices.Clone(committedStamps)
		var records []*kgo.Record
		var versions []*structpb.Struct
		// The tombstone follows a write of another key, so that no version equals an earlier one.
		for position, index := range random.Perm(set.itemCount)[:2] {
			id := fmt.Sprint(partition, "-", index)
			record := &kgo.Record{Topic: kafkaSource, Partition: int32(partition), Key: fmt.Appendf(nil, `{"id": %q}`, id)}
			if position == 1 && stamps[index] != "" && random.IntN(2) == 0 {
				stamps[index] = ""
			} else {
				stamps[index] = c.newStamp(set.name)
				record.Value = fmt.Appendf(nil, `{"id": %q, "stamp": %q}`, id, stamps[index])
			}
			records = append(records, record)
			versions = append(versions, set.sampleItems(stamps))
		}
		ctx := context.WithoutCancel(ctx)
		if err := errors.Join(producer.BeginTransaction(), producer.ProduceSync(ctx, records...).FirstErr()); err != nil {
			return err
		}
		outcome := kgo.TransactionEndTry(random.IntN(5) > 0)
		sent := c.writer.GetTime()
		if err := producer.EndTransaction(ctx, outcome); err != nil {
			return err
		}
		if outcome == kgo.TryCommit {
			committedStamps = stamps
			for _, version := range versions {
				c.writer.WriteCall(writeDataSet, set.name, sent, version, &emptypb.Empty{}, nil)
			}
		}
	}
	return nil
}
