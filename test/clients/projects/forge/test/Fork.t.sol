pragma solidity ^0.8.24;

interface Cheats {
    function envAddress(string calldata) external view returns (address);
    function prank(address) external;
}

interface Token {
    function balanceOf(address) external view returns (uint256);
    function transfer(address, uint256) external returns (bool);
}

contract ForkTest {
    Cheats constant cheats = Cheats(address(uint160(uint256(keccak256("hevm cheat code")))));

    function testChangedTransfer() external {
        Token token = Token(cheats.envAddress("TOKEN"));
        address friend = cheats.envAddress("FRIEND");
        require(token.balanceOf(friend) == 250, "the fork has another block's state");
        require(block.coinbase == address(0), "the fork has a miner");
        cheats.prank(cheats.envAddress("OWNER"));
        token.transfer(friend, 7);
        require(token.balanceOf(friend) == 257, "the transfer did not run");
    }
}
