//go:build !linux

package main

import "errors"

func setProcessCPUs([]int) error { return errors.New("--generator-cpus needs Linux") }
