// Command sites times traces on a real network, through the public package alone, and
// compares every answer with an archive node's. It builds against any release.
//
//	sites questions -archive http://127.0.0.1:8546 -blocks 2000 >questions.json
//	sites ask -root root.json -questions questions.json -seed 7 >answers-7.jsonl   # on each clients' machine
//	sites report answers-*.jsonl
package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log"
	"os"
)

func main() {
	commands := map[string]func(args []string){"questions": writeQuestions, "ask": ask, "report": report}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: sites questions|ask|report ...")
	}
	commands[os.Args[1]](os.Args[2:])
}

// digest sums up a JSON value, whatever its spacing and its order of keys.
func digest(text []byte) string {
	var value any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	check(decoder.Decode(&value))
	return fmt.Sprintf("%x", sha256.Sum256(must(json.Marshal(value))))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
