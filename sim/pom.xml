<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidelock</groupId>
    <artifactId>tidelock</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>tidelock-sim</artifactId>
  <dependencies>
    <dependency>
      <groupId>dev.tidelock</groupId>
      <artifactId>tidelock-compiler</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tidelock</groupId>
      <artifactId>tidelock-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tidelock</groupId>
      <artifactId>tidelock-treo</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tidelock</groupId>
      <artifactId>tidelock-verify</artifactId>
    </dependency>
  </dependencies>
</project>
