package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/bench/faults"
	"github.com/bilmora/genpin/internal/bench/profile"
)

type runFlags struct {
	options                   bench.Options
	profileName, scheduleName string
	overrides                 []string
	serverCPUs, generatorCPUs string
	busyThreadCount           int
	isJSON                    bool
}

// profileKeysByFlag lists the flags that are short for --set key=value.
var profileKeysByFlag = map[string]string{
	"reads-per-second": "reads_per_second", "events-per-second": "events_per_second", "warm-up": "warm_up", "omit-text": "read_mix.omit_text",
}

func newRunCommand() *cobra.Command {
	var f runFlags
	command := &cobra.Command{
		Use:   "run --profile NAME",
		Short: "Load a cluster, run a profile's traffic on it, and report one result per read rate",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return f.runBenchmark(command) },
	}
	flags, options := command.Flags(), &f.options
	flags.StringVar(&f.profileName, "profile", "", "a profile file, or one of "+strings.Join(profile.ListNames(), ", "))
	flags.StringVar(&f.scheduleName, "faults", "", "a fault schedule file, or one of "+strings.Join(faults.ListNames(), ", "))
	flags.IntVar(&options.FaultFreeStepCount, "fault-free-rates", 0, "number of rates that are measured before --faults applies")
	flags.StringArrayVar(&f.overrides, "set", nil, "replace a key of the profile, such as shape.replica_count=2 (repeatable)")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the data and the traffic (default random)")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "measured time of each rate")
	flags.Duration("warm-up", 0, "unmeasured time before each rate (default from the profile)")
	flags.Float64Slice("reads-per-second", nil, "read rates of all workers together, measured in turn (default from the profile)")
	flags.Float64("events-per-second", 0, "event rate of all workers together (default from the profile)")
	flags.Bool("omit-text", false, "read documents without their text")
	flags.BoolVar(&options.IsControl, "control", false, "read each shard at its own newest generation, and count the mixed answers")
	flags.BoolVar(&f.isJSON, "json", false, "print each result as one line of JSON")
	flags.BoolVar(&options.HasDetails, "details", false, "add a per-second timeline and the usage of each node and host")
	flags.StringSliceVar(&options.ProfiledNodes, "cpu-profile", nil, "nodes whose CPU profile to save, such as gateway-0,graph-0-0, or generator for this process")
	flags.StringVar(&options.ProfileDirectory, "cpu-profile-directory", ".", "where to save CPU profiles")
	flags.StringVar(&f.generatorCPUs, "generator-cpus", "", "CPUs of this process, such as 6-7 (Linux)")

	flags.StringVar(&options.DataDirectory, "data-directory", "", "parent of the local cluster's directory (default the temporary directory)")
	flags.BoolVar(&options.KeepsData, "keep-data", false, "keep the local cluster's data and logs")
	flags.IntVar(&f.busyThreadCount, "busy-threads", 0, "number of threads of another process that spin on the local cluster's CPUs")
	flags.StringVar(&f.serverCPUs, "server-cpus", "", "CPUs of the local cluster, such as 0-5 (Linux)")

	flags.StringVar(&options.ConfigPath, "config", "", "cluster file of a running, new cluster with initial_load, instead of a local one")
	flags.StringSliceVar(&options.WorkerAddresses, "workers", nil, "host:port of every worker, the same on each")
	flags.IntVar(&options.WorkerIndex, "worker-index", 0, "this worker's index in --workers")
	flags.StringVar(&options.Site, "site", "", "the site of this worker's machine, under which its reads are reported")
	cobra.CheckErr(command.MarkFlagRequired("profile"))
	for _, name := range []string{"data-directory", "keep-data", "server-cpus", "busy-threads"} {
		command.MarkFlagsMutuallyExclusive("config", name)
	}
	command.MarkFlagsMutuallyExclusive("faults", "control")
	command.MarkFlagsMutuallyExclusive("faults", "site")
	return command
}

func (f *runFlags) runBenchmark(command *cobra.Command) (err error) {
	options := f.options
	options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	for name, key := range profileKeysByFlag {
		if flag := command.Flag(name); flag.Changed {
			f.overrides = append(f.overrides, key+"="+flag.Value.String())
		}
	}
	if command.Flag("events-per-second").Changed {
		f.overrides = append(f.overrides, "events_per_read=0")
	}
	if err := f.loadWorkload(&options); err != nil {
		return err
	}
	if options.ServerCPUs, err = parseCPUs("--server-cpus", f.serverCPUs); err != nil {
		return err
	}
	if options.ConfigPath == "" {
		if f.generatorCPUs != "" && f.serverCPUs == "" {
			return errors.New("--generator-cpus needs --server-cpus, or the local cluster would inherit the generator's CPUs")
		}
		if options.Binary, err = findBinary(); err != nil {
			return err
		}
	}
	if f.busyThreadCount > 0 {
		stopBusyThreads, err := startBusyThreads(f.busyThreadCount, f.serverCPUs)
		if err != nil {
			return fmt.Errorf("--busy-threads: %w", err)
		}
		defer stopBusyThreads()
	}
	if err := restrictGenerator(f.generatorCPUs); err != nil {
		return err
	}
	workerRate := int(slices.Max(options.Profile.ReadsPerSecond)) / max(len(options.WorkerAddresses), 1)
	ballast := prepareHeap(workerRate, options.Profile.Interface)
	defer runtime.KeepAlive(ballast)
	return bench.Run(command.Context(), options, func(result *bench.Result) { printResult(command.OutOrStdout(), result, f.isJSON) })
}

// loadWorkload sets the profile and the fault schedule of options.
func (f *runFlags) loadWorkload(options *bench.Options) (err error) {
	if f.scheduleName == "" {
		options.Profile, err = profile.Load(f.profileName, f.overrides...)
		return err
	}
	schedule, err := faults.Load(f.scheduleName)
	if err != nil {
		return err
	}
	if options.ConfigPath != "" && schedule.NeedsLocalCluster() {
		return fmt.Errorf("fault schedule %s controls processes, so it cannot run with --config", f.scheduleName)
	}
	options.Fault = schedule.NewFault(options.Logger)
	options.Profile, err = schedule.LoadProfile(f.profileName, options.Duration, f.overrides...)
	return err
}

// findBinary returns the genpin beside this executable, or else the one on PATH.
func findBinary() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), "genpin")); err == nil {
		return path, nil
	}
	path, err := exec.LookPath("genpin")
	if err != nil {
		return "", fmt.Errorf("genpin is neither in %s nor on PATH", filepath.Dir(self))
	}
	return path, nil
}

func printResult(output io.Writer, result *bench.Result, isJSON bool) {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	if !isJSON {
		encoder.SetIndent("", "  ")
	}
	cobra.CheckErr(encoder.Encode(result))
}
