package main

import "testing"

// A hypervisor can hide itself, so nothing about the machine may turn this on.
func TestAMountTrustsItsClockOnlyIfItIsToldTo(t *testing.T) {
	if value := newMountCommand().Flags().Lookup("trust-clock").DefValue; value != "false" {
		t.Errorf("--trust-clock is %s by default", value)
	}
}
