package main

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/bilmora/genpin/internal/bench"
)

func setProcessCPUs(cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := bench.UpdateThreads(func(id int) error { return unix.SchedSetaffinity(id, &set) }); err != nil {
		return fmt.Errorf("use CPUs %v: %w", cpus, err)
	}
	return nil
}
