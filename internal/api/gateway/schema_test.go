package gateway_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
)

// The members that ethereum/execution-apis requires or allows, each with its type. One that ends in "?" may be null.
var (
	scalars = map[string]*regexp.Regexp{
		"uint": regexp.MustCompile(`^0x(0|[1-9a-f][0-9a-f]*)$`), "bytes": regexp.MustCompile(`^0x([0-9a-f]{2})*$`),
		"address": regexp.MustCompile(`^0x[0-9a-f]{40}$`), "hash": regexp.MustCompile(`^0x[0-9a-f]{64}$`),
		"bytes8": regexp.MustCompile(`^0x[0-9a-f]{16}$`), "bloom": regexp.MustCompile(`^0x[0-9a-f]{512}$`), "bool": regexp.MustCompile(`^false$`),
	}
	header = `hash:hash parentHash:hash sha3Uncles:hash miner:address stateRoot:hash transactionsRoot:hash receiptsRoot:hash logsBloom:bloom
		number:uint gasLimit:uint gasUsed:uint timestamp:uint extraData:bytes mixHash:hash nonce:bytes8 size:uint uncles:[]hash
		difficulty:uint baseFeePerGas:uint blobGasUsed:uint excessBlobGas:uint `
	placed  = `blockHash:hash blockNumber:uint transactionIndex:uint `
	objects = map[string]string{
		"block": header + `transactions:[]hash`, "fullBlock": header + `transactions:[]transaction`,
		"transaction": placed + `blockTimestamp:uint hash:hash from:address to:address? type:uint nonce:uint gas:uint value:uint input:bytes
			gasPrice:uint chainId:uint v:uint r:uint s:uint`,
		"receipt": placed + `transactionHash:hash from:address to:address? contractAddress:address? type:uint status:uint cumulativeGasUsed:uint
			gasUsed:uint effectiveGasPrice:uint logsBloom:bloom logs:[]log`,
		"log": placed + `blockTimestamp:uint transactionHash:hash logIndex:uint address:address data:bytes topics:[]hash removed:bool`,
	}
)

func checkType(t *testing.T, where, kind string, value any) {
	t.Helper()
	kind, nullable := strings.CutSuffix(kind, "?")
	element, isList := strings.CutPrefix(kind, "[]")
	list, _ := value.([]any)
	object, _ := value.(map[string]any)
	members := strings.Fields(objects[kind])
	switch {
	case value == nil && nullable:
	case isList && list != nil:
		for _, v := range list {
			checkType(t, where, element, v)
		}
	case len(members) > 0 && len(members) == len(object):
		for _, member := range members {
			name, kind, _ := strings.Cut(member, ":")
			checkType(t, where+" "+name, kind, object[name])
		}
	case scalars[kind] == nil || !scalars[kind].MatchString(fmt.Sprint(value)):
		t.Errorf("%s is no %s: %.200v", where, kind, value)
	}
}

func TestAnswersFitTheSchemas(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		for call, kind := range map[string]string{
			`eth_getBlockByNumber "0x0",false`: "block", `eth_getBlockByNumber "0x4",false`: "block", `eth_getBlockByHash BLOCK,true`: "fullBlock",
			`eth_getTransactionByHash TX`: "transaction", `eth_getTransactionReceipt TX`: "receipt", `eth_getBlockReceipts "0x5"`: "[]receipt",
			`eth_getBlockReceipts "0x0"`: "[]receipt", `eth_getLogs {"fromBlock":"0x1","toBlock":"0x9"}`: "[]log",
			`eth_syncing`: "bool", `eth_chainId`: "uint", `eth_blockNumber`: "uint", `eth_gasPrice`: "uint",
		} {
			var value any
			must(t, json.Unmarshal(ask(t, p.light, p.fill(call)).Result, &value))
			checkType(t, call, kind, value)
		}
	})
}
