package rig

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"
)

// Metric returns the sum of a counter over its labels and over the front-ends,
// which must all be serving. Each has counted only since it last started.
func (r *Rig) Metric(name string) (sum float64) {
	for f := range r.File.Frontends {
		value, err := r.metricOf(f, name)
		r.must(err)
		sum += value
	}
	return sum
}

func (r *Rig) metricOf(frontend int, name string) (sum float64, _ error) {
	client := http.Client{Timeout: Patience}
	reply, err := client.Get(r.File.Frontends[frontend].Admin + "/metrics")
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	for lines := bufio.NewScanner(reply.Body); lines.Scan(); {
		line := lines.Text()
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			if err != nil {
				return 0, err
			}
			sum += value
		}
	}
	return sum, nil
}
