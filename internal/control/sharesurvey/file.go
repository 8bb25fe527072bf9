package sharesurvey

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// maxBatchSize is the number of shards in one Query.
const maxBatchSize = 16

// ShardParameters holds what a member without a log needs to compute a checksum.
type ShardParameters struct {
	_          struct{} `cbor:",toarray"`
	Curve      curve.ID
	WeightSeed [32]byte
}

// Query asks for the files of consecutive shards.
type Query struct {
	_          struct{} `cbor:",toarray"`
	Nonce      uint64
	FirstShard uint32
	Shards     []ShardParameters
}

// File holds the public values of a shard file. It is zero for one that does not open.
type File struct {
	_                     struct{} `cbor:",toarray"`
	Epoch                 uint64
	UpdateKey, OfferedKey upke.PublicKey
	// ErasedSlots is as in groupstate.ShareClaim.
	ErasedSlots []byte
	Checksum    []byte
}

// Reply answers the Query with the same Nonce.
type Reply struct {
	_             struct{} `cbor:",toarray"`
	Nonce, BootID uint64
	Files         []File
}

// AnswerQuery reads the files that query names. It returns an error only for a failure of the storage.
func AnswerQuery(loadShard func(number uint32) (*shardstore.Shard, error), bootID uint64, query *Query) (reply *Reply, err error) {
	reply = &Reply{Nonce: query.Nonce, BootID: bootID, Files: make([]File, min(len(query.Shards), maxBatchSize))}
	// No secret ends here, so no collection is due.
	erase.CallFrequent(func() {
		for i := range reply.Files {
			if number := uint64(query.FirstShard) + uint64(i); number < keystore.MaxShardCount && err == nil {
				var secrets *shardstore.Shard
				if secrets, err = loadShard(uint32(number)); err == nil {
					reply.Files[i] = describeFile(secrets, query.Shards[i])
					secrets.Erase()
				} else if shardstore.IsLost(err) {
					err = nil
				}
			}
		}
	})
	return reply, err
}

func describeFile(secrets *shardstore.Shard, parameters ShardParameters) File {
	weights := sharing.DeriveWeights(parameters.Curve, parameters.WeightSeed, len(secrets.Shares)/keyring.ShareSize)
	checksum, _ := sharing.ComputeReducedChecksum(parameters.Curve, weights, secrets.Shares) // It is nil for an invalid curve, and for a file without shares.
	return File{
		Epoch: secrets.Epoch, UpdateKey: upke.PrivateKey(secrets.UpdateKey).GetPublicKey(), OfferedKey: upke.PrivateKey(secrets.OfferedKey).GetPublicKey(),
		ErasedSlots: groupstate.FindErasedSlots(secrets.Shares), Checksum: checksum,
	}
}
