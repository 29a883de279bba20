#!/usr/bin/env bash
# alerts.sh [--install]
#
# Has Prometheus's own tool run the shipped alerts against the cases in rules_test.yaml.
source "$(dirname "$0")/harness.bash"
prepare prometheus
promtool test rules "$REPO/deploy/prometheus/rules_test.yaml"
