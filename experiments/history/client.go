//go:build ignore

// Client prints the milliseconds that the Go package takes to list each address's history. Its arguments are a root file, a state folder and the addresses.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/larchain/tracewell"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	ctx, client := context.Background(), must(tracewell.Open(tracewell.Config{Root: os.Args[1], State: os.Args[2]}))
	defer client.Close()
	for _, address := range os.Args[3:] {
		start := time.Now()
		for tx, err := range client.History(ctx, must(tracewell.ParseAddress(address)), 0, must(client.Newest(ctx))) {
			must(tx, err)
		}
		fmt.Println(time.Since(start).Seconds() * 1000)
	}
}
