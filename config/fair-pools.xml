<?xml version="1.0"?>
<!-- For a Spark Connect server, whose clients cannot choose a pool: a free core goes to the stage that has the fewest running tasks. -->
<allocations>
  <pool name="default">
    <schedulingMode>FAIR</schedulingMode>
  </pool>
</allocations>
