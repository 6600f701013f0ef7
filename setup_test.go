package tracewell_test

import (
	"errors"
	"log"
	"os"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

var network *lighttest.Network

// TestMain runs the examples and tests in a folder with the root.json of a small network.
func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "tracewell")
	check(err)
	defer os.RemoveAll(dir)
	check(errors.Join(os.Chdir(dir), os.Setenv("HOME", dir), os.Setenv("XDG_CACHE_HOME", dir)))

	conns, err := lighttest.Loopback(4)
	check(err)
	network, err = lighttest.Start(lighttest.SmallChain, conns)
	check(err)
	defer network.Close()
	check(os.WriteFile("root.json", network.Root.Marshal(), 0o600))
	sendExample()
	m.Run()
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// sendExample publishes the examples' transaction. It creates a contract whose
// constructor calls one that reverts, and carries on.
func sendExample() {
	id, text := vm.Keccak([]byte("Error(string)")), larchain.Hash{'s', 'o', 'l', 'd', ' ', 'o', 'u', 't'}
	offset, length := vmtest.Word(32), vmtest.Word(8)
	reason := slices.Concat(id[:4], offset[:], length[:], text[:])
	user := network.Archive.Funded()[0]
	for nonce, code := range [][]byte{
		vmtest.Deployer(vmtest.Asm(vmtest.Store(reason), len(reason), 0, vm.REVERT)),
		vmtest.Asm(vmtest.Call(vm.CreateAddress(user, 0), 0), 0, 0, vm.LOG0),
	} {
		check(network.Archive.Send(&larchain.Transaction{From: user, Nonce: uint64(nonce), Gas: 200_000, Input: code}))
	}
	check(errors.Join(network.Archive.Mine(128), network.Publish()))
}
